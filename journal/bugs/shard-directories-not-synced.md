# A new shard's directories were not flushed

**Found by** a tester, by reading the code. No loss was seen: the simulated power loss keeps directory entries.

**Cause.** RocksDB flushes its own directory, and the log its three. Nothing flushed `documents/shard-N`, `documents` or the data directory, so POSIX allowed a power loss to drop a database whose log had been compacted.

**Fix.** Opening a shard flushes them.

**Cost.** Three fsync calls per shard and start.

**Test.** `test_new_shard_is_reachable_from_the_data_directory_after_a_power_loss` in `tests/storage/test_database.py`.
