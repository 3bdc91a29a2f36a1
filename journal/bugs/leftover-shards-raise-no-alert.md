# The files of a moved shard raised no erasure alert

**Found by** a tester, by reading the code.

**Symptom.** A node keeps a moved shard's files while the site is closed, or no leader answers. Its erasure still counted as on time, although those files held deleted text. A requested erasure did wait.

**Cause.** Each pass advanced the covered time, but covers only the open shards.

**Fix.** The covered time at which the shards were left is stored, and applies until their files are gone. The status names them.

**Cost.** One field in `erasure.json`, which earlier releases ignore.

**Test.** `test_files_of_a_moved_shard_make_the_erasure_overdue` in `tests/placement/test_moved_nodes.py`.
