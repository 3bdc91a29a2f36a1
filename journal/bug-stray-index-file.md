# An unrelated file in `indexes/` stops cutovers (open)

**Found by** an independent test of model versions.

**Symptom.** With `.nfs0001` in one node's `indexes/`, no version became active, and status said only "lacks 100% of its vectors".
The node then failed to start.

**Cause.** The node takes every entry for a retired index, and its removal raises before the new index is opened.

**Fix.** None was tried, for lack of time. The node should skip entries that are not its index directories.

**Expected failure.** `test_cutover_ignores_an_unrelated_file_among_the_indexes` in `tests/known_issues/test_rollouts.py`.
