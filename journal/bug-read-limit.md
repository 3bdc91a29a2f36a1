# Legal phrases and groups exceed the read limit (open at short timeouts)

Found by the review of known limits.

**Symptom.** A rare phrase of common words, or `group_by` over a case of 30,000 documents, got 400 `limit_exceeded`.

**Cause.** Both were decided by reading documents, up to 20,000 per search.

**Fix.** After 16 reads of one case, the term index excludes its other rows, so 1,000 cases need at most 16,000 reads.
The index stored `"case_id": ["a"]` like `"case_id": "a"`, although the first belongs to no case. So a field with an array now has a further
key, and those rows stay.

**Result.** The reproduction's grouped search succeeds.

**Second fix.** The index has no positions, so a phrase needs the documents. A scan now reads beyond 20,000 for 80% of its node's timeout.
From then on it is a background job: it follows the other scans of its queue, and its wait refuses none. Removing the limit altogether was rejected,
because a timeout is a retryable 503 that names no remedy.

With 120,000 candidates on one node, the phrase is found in 2.5 to 2.9 s under `timeout_ms=30000`. Under the default it gets `limit_exceeded` after
0.7 s, where it took 0.6 to 0.7 s before. The reproduction passes. A search that can do without such a site now waits longer for it.
The check of other users' searches found [another bug](bug-long-batch-refuses-other-users.md).

**Cost and limits.** One posting per array. A case whose id is a date, or an integer that no float holds exactly, shares its key with other cases,
so its rows are still read. The refusal names the remedies.

**Test.** `test_exclusion_of_large_cases_keeps_their_best_rows` and `test_exclusion_of_a_case_keeps_the_rows_of_all_other_cases`.
`test_search_beyond_the_read_limit_is_answered` and `tests/search/test_isolation.py` cover the second fix.
`test_case_with_an_ambiguous_key_is_excluded` is an expected failure.
