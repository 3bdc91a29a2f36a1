# Responses below 16 MiB got `limit_exceeded`

Found by the independent tests of the libraries, of overload and of topologies.

**Symptom.** Searches that shared a batch, grouped searches on several nodes, and responses just below the limit were refused.

**Cause.** There were three. A batch gave its old outcome to a query's repetition. A node charged each shard's copy of a case to the reply. Ids and framing were counted.

**Fix.** After the fetch, a batch resolves only the queries that waited for it. A node reduces repeated cases to their `case_id`, and gives each list its own room.
The gateway counts texts and metadata only.

**Result.** The three reproductions and their controls pass.

**Cost and limits.** A reply with identifier hits can be twice as large.

**Second fix.** A grouped search was still refused if one node's best chunks exceeded 17 MiB while smaller chunks of the same cases won.
Beyond its room, a bulk reply now holds only each hit's `case_id`, in up to 4 MiB more. The gateway groups by those, and fetches the documents of
its own site's winners by row. That costs one round trip per 4 MiB.

**Test.** `tests/search/test_response_limit.py`.
