# A bulk load of prose fails default searches (open)

**Found by** an independent test of overload.

**Symptom.** During four concurrent loads of 54 MB, 6 of 18 and 3 of 21 searches got 503. With dense ranking, all 47 succeeded.

**Cause.** By reading: a search first indexes the pending rows of all shards in one thread. The backlog limit is per shard, and
only the leader checks it, before embedding, so all entries in flight pass together.

**Fix.** None was tried, for lack of time.

**Expected failure.** `test_default_searches_succeed_during_a_bulk_load_of_prose` in `tests/known_issues/test_searches.py`. It can
pass on a fast machine.
