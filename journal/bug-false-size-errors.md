# Responses below 16 MiB got `limit_exceeded`

Found by the independent tests of the libraries, of overload and of topologies.

**Symptom.** Searches that shared a batch, grouped searches on several nodes, and responses just below the limit were refused.

**Cause.** There were three. A batch gave its old outcome to a query's repetition. A node charged each shard's copy of a case to the reply. Ids and framing were counted.

**Fix.** After the fetch, a batch resolves only the queries that waited for it. A node reduces repeated cases to their `case_id`, and gives each list its own room.
The gateway counts texts and metadata only.

**Result.** The three reproductions and their controls pass.

**Cost and limits.** A reply with identifier hits can be twice as large. A grouped search is still refused if one node's best chunks exceed
17 MiB while smaller chunks of the same cases on another node win.

**Test.** `tests/search/test_response_limit.py`, where `test_large_chunks_that_lose_to_another_node_do_not_count` is an expected failure.
A fix would have to fetch grouped hits' documents after the merge; it was not tried.
