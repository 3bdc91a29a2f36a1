# A stopping node waited for the verification of a snapshot

**Found by** a tester, by reading the code.

**Cause.** A leader reads every block of a snapshot before it sends it, in a child process. A stopping node joined the waiting thread, with its replication already suspended. That takes longer as the shard grows.

**Fix.** A stopping node kills that process. The next leader creates another snapshot.

**Test.** `tests/storage/test_verification.py`.
