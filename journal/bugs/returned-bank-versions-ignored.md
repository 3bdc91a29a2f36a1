# A returned bank's versions are ignored, and their numbers reused

**Found by** a tester. 51396a0 has it too.

**Symptom.** Two banks were restored from older backups, and the coordinator started. The third was restored with versions 2 (building) and 3 (waiting).
Neither was listed. A rollback 15 s after all banks were healthy got number 3 with another digest, in 3 of 3 runs.

**Cause.** Only a takeover recovers manifests and reads the sites' numbers. `_repair_witness` ignores both in a late site's report.
Two acceptances are a majority, so the third bank's refusal of the number can come too late.

**Open.** At first no fix was tried: the last two changes to takeovers lost versions, and there was no time to test a third.

**Proposed fix.** `read_site` observes the report's version and round numbers, which ends the reuse once the bank has been read.
If the report has a manifest that is neither committed, abandoned nor being published, the leader finishes its command and runs the takeover's recovery with
that report included. Resigning instead could repeat without end, because a takeover waits only 0.5 s for a slow site.

**Fix that was not adopted,** because it had no independent test or promise check. A leader ends its term when it reads a manifest that its takeover did not see,
and that it neither published nor abandoned. The next takeover waits for that site's reply, so the terms do not repeat. Each such return fails a running round.
Of 200 seeds of a new simulation of restores, 110 failed before, 49 with a lost version. With this fix, [a second](late-bank-commits-failed-operation.md)
and [a third](cancelled-build-is-abandoned.md), 2,000 passed. A majority that publishes before it has read the late bank still reused a number.
The proposal above was rejected by reasoning: recovery within a term invalidates what `RolloutState` assumes about inherited versions,
and observing numbers in `read_site` lets a takeover abandon the versions of a late report.

**Expected failure.** `test_late_site_restores_its_building_and_waiting_versions` in `tests/known_issues/test_late_restore.py`.

**Closed** by [recovering witnesses](../recovering-witnesses.md). The test is now in `tests/coordinator/test_restores.py`.
