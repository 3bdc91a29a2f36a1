# After some losses, a restore left a private document shared

**Found by** an independent test of the operator's tools, from reading, and then reproduced.

**Symptom.** A private document was lost, saved again without a flag, and stayed shared after `backup restore`. This showed when release 0.1.0 had
closed the site before an upgrade, and when a bank left and rejoined with empty disks.

**Cause.** A shard marks assumed flags only once it has recorded a loss. Release 0.1.0 records none in the shard, and the coordinator forgot a bank that left.

**Fix.** In a closed site, a shard of generation 0 records a loss before its first put or case deletion. The rollout record keeps listing a bank that has left, so it closes if it returns empty.

**Options.** The first attempt recognised the earlier release's closure by `closure_revision=0`, and had no effect on upgraded data. Marking every put costs a key per document.

**Cost.** An intact shard from 0.1.0 also changes its revisions if it is written during a closure. A bank that returns empty must be reopened.
A site that 0.1.0 had already reopened keeps no trace of the closure's shards, and stores no marks.

**Tests.** `test_closure_by_an_earlier_release_is_recorded_before_a_write` and `test_site_that_has_left_stays_listed_as_initialized` in `tests/backup/test_witnesses.py`.
