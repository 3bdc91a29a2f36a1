# Legal phrases and groups exceed the read limit (open)

Found by the review of known limits.

**Symptom.** A rare phrase of common words, or `group_by` over a case of 30,000 documents, gets 400 `limit_exceeded`.

**Cause.** Both are decided by reading documents, up to 20,000 per search.

**Fix.** None was implemented. The term index has no positions for phrases. Excluding a known case's rows through that index was rejected: it stores
`"case_id": ["a"]` like `"case_id": "a"`, although the first belongs to no case, so a clear refusal would become a silently missing hit.
Both need a new format of term segments.

**Result.** The reproduction still shows both cases.

**Cost and limits.** The refusal names the remedies: a rarer term, a filter, or `exact`.

**Test.** `test_search_beyond_the_read_limit_is_answered`, an expected failure.
