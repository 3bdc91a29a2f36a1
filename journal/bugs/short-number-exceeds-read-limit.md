# A term of up to three digits exceeded the read limit

**Found by** an independent test of [the fix for short amounts](short-amount-exceeds-read-limit.md), which caused it.
Counting 25,000 holders of an identifier with the term `500` got `limit_exceeded`.

**Cause.** The term had gained an alternative hash, and every term of several values was verified against the documents.

**Fix.** The index alone decides a term that is one hash and its alternatives.

**Test.** `test_read_limit_fails_only_the_search_that_exceeds_it`.
