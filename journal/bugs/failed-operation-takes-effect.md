# A failed round or rollback took effect at a later takeover

**Found by** the independent test of the known issues.

**Symptom.** Two of three sites stopped while a model was being stored. The round was reported as failed, or the rollback got 503.
After the next coordinator restart, the version became active.

**Cause.** A takeover commits every manifest that may have been committed, and nothing recorded that this one was not.

**Fix.** Before it reports the failure, the leader writes the number into the registry's list of abandoned versions. A takeover
does the same for the numbers of interrupted operations whose manifests it did not find. The list goes to the sites with every
manifest, so it outlives the registry. A takeover uses the list of the highest epoch. If it recovers any version, it first stores its
own list at a majority, so that an old registry cannot abandon a version that has been reported as committed.

A takeover treats the listed numbers as used, because sites that were restored from backups no longer refuse them.

**Rejected.**
- The list in the coordinator's memory across its terms: built in 3358e09, and [undone](remembered-list-outranks-newer-list.md) after it had lost committed versions twice.
- A mark in the registry alone: after a loss and then a restore of an old registry, it would drop a committed version.
- The list in the rollout record: records are ordered by active version before epoch, so an old list could replace a newer one.
- Keeping the round running until the outcome is certain: it would not end within `round_timeout_s`.

**Open.** If the registry is lost before a majority has the list, the version can still be committed. The sites are then in the same
state as after a success whose replies arrived, and P6 demands that such a version is kept.

No protocol avoids this. Take a successful run, and the last message after which a majority's state implies a commit without the registry.
In a second run, that message arrives, but the leader hears no more from any site. In a third, it is lost too. The leader cannot tell these two
apart, and P7 makes it end the round. "Committed" violates P6 in the third run once the registry is lost, and "failed" is overturned in the second.
A second phase of commit marks only makes the mark that message. What remains is an outcome "unknown", which is what a 503 already means.

**Cost.** Optional fields in the witness state and two messages, one registry key, and one more read of each site per takeover.

**Tests.** In `tests/coordinator/test_coordinator.py`: the tests named `test_failed_*`, of which two are expected failures,
`test_round_that_a_takeover_failed_stays_failed_when_its_only_holder_returns`, and
`test_old_registry_cannot_abandon_a_version_that_a_later_leader_committed`. In `test_recovery.py`: `test_abandoned_number_is_not_reused_after_the_sites_are_restored`.
