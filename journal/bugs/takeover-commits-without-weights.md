# A takeover committed a version without its weights

**Found by** reading the takeover, and reproduced in the simulator only.

**Symptom.** One site held an interrupted version, and failed between the new leader's read and its download. The leader committed the manifest, although no reachable site could build it.

**Cause.** Every failed download counted as [weights that a restore has lost](lost-weights-block-recovery.md).

**Fix.** If a majority of a holder's nodes of shard 0 was silent in that download, the takeover starts again. If it then reads a majority
of sites without that version, the version was never committed, and is abandoned.

**Rejected.** Calling each holder after the failed download, and downloading again. That passed the test, but misjudges a holder that fails twice.

**Cost.** A coordinator that can read a holder, but neither reach most of its nodes nor get the weights elsewhere, cannot take over until that changes.

**Test.** `test_takeover_commits_no_version_without_the_weights_of_its_only_holder` in `tests/coordinator/test_recovery.py`.
