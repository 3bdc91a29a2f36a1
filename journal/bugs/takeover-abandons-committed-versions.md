# A takeover among restored sites abandoned committed versions

**Found by** a tester, with two scripts. The second is a regression of 3358e09.

**Symptom.** The registry was lost, and two of three banks were restored from older backups. When the third returned with all versions, only
the first and the active one were listed. It took either a coordinator restart in between, or a running coordinator that remembered an abandoned number.

**Cause.** A takeover abandons every number between its newest manifest and the highest number that it knows. A surviving gateway's record, or the
remembered list, raised that number above versions that the restored sites had lost. Later only the record's own versions were exempt.
Likewise, a round whose number a backup held without its version counted as failed, which excluded that version.

**Fix.**
- A takeover abandons no number up to the record's newest version.
- It ignored the remembered numbers that no site had reserved any more. That was insufficient, and the remembered list [is gone](remembered-list-outranks-newer-list.md).
- Each manifest names the `previous_version` that was committed before it. That signed proof overrides any list of abandoned versions or failed rounds.
- A failure that was only inferred from a round's number excludes no manifest. The list of abandoned versions covers real ones.
- A failed download abandons a version only if a site that lacks it has reserved its number. Otherwise those sites were restored, and the takeover waits.

**Rejected,** by reasoning. Undoing the remembered list leaves the first trigger, which 51396a0 has too. Trusting the returning site's own list fails,
because the running leader overwrites it. Abandoning only the highest number lets an older failed operation take effect after a registry loss.

**Result.** Both scripts pass. So do 2,000 seeds of the coordinator simulation, and 500 of a new one with unequal restores, of whose first 20 seeds 14 failed before.

**Cost.** One manifest field. After a restore, a holder that answers but delivers no weights can block a takeover until it delivers or stops.

**Open.** A restored majority cannot know that a silent bank holds more. If it publishes a version first, it either reuses a number, which nothing can undo, or,
if a record survived, leaves that bank's versions unlisted until the next takeover. Resigning at every unknown manifest was not built: a takeover waits only 0.5 s for
a slow site, so the leader could resign without end.

**Tests.** `tests/coordinator/test_restores.py`. The expected failure is in `tests/known_issues/test_late_restore.py`.

**Closed** by [recovering witnesses](../recovering-witnesses.md). The test is now in `tests/coordinator/test_restores.py`.
