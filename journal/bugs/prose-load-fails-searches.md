# A bulk load of prose failed default searches

**Found by** an independent test of overload.

**Symptom.** During four concurrent loads of 54 MB, 6 of 18 and 3 of 21 searches got 503. With dense ranking, all 47 succeeded.

**Cause.** A search first indexes the pending rows of all shards in one thread. The backlog limit was per shard, and
only the leader checked it, before embedding, so all entries in flight passed together.

**Fix.** A node admits bulk puts in order while its admitted puts and the unindexed rows of all its replicas are below 3 MiB. Builds then
start without their delay; that alone still failed 3 of 9 searches. Single puts bypass the queue, and no put waits for more than 15 s.

**Result.** 46, 40 and 37 searches of three runs all succeeded, with medians of 76 to 80 ms (before: 11 of 17, and 407 ms).
The script took 14 to 19 s (before: 18 s).

**Cost and limits.** One shard's long merge now delays bulk puts to the node's other shards. The load rate of a large site was not measured again.
Restores are limited per shard only. Text of numbers gives 15 times the index, so searches that need its keys can still time out;
weighting the limit by the index size was not tried.

An independent test measured short loads at 2 to 3.5 times their former duration, and [one slow node](slow-node-throttles-bulk-loads.md) throttles them.

**Test.** `test_default_searches_succeed_during_a_bulk_load_of_prose`, which passed ten of ten runs on a busy machine, and
`tests/node/test_put_backpressure.py`. `test_admitted_backlog_of_numbers_needs_no_more_indexing_than_one_of_prose` is an expected failure.
