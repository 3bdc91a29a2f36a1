# Search bodies had no memory bound

Found by the review of known limits.

**Symptom.** 120 slowly arriving bodies of 8 MiB grew a gateway by 900 MB.

**Cause.** The search routes reserved no memory.

**Fix.** Bodies above 32 KiB share 128 MiB per process, and a user holds no more than stays free. The budget of writes was rejected: loads would fail searches.

**Result.** 132 and 134 MB. The control passes.

**Cost and limits.** One user's ninth concurrent body of 8 MiB gets 429.

**Test.** `tests/search/test_search_bodies.py`.
