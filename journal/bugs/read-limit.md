# Legal phrases and groups exceed the read limit (open for phrases)

Found by the review of known limits.

**Symptom.** A rare phrase of common words, or `group_by` over a case of 30,000 documents, got 400 `limit_exceeded`.

**Cause.** Both were decided by reading documents, up to 20,000 per search.

**Fix.** After 16 reads of one case, the term index excludes its other rows, so 1,000 cases need at most 16,000 reads.
The index stored `"case_id": ["a"]` like `"case_id": "a"`, although the first belongs to no case. So a field with an array now has a further
key, and those rows stay.

**Result.** The reproduction's grouped search succeeds.

**Second attempt, undone.** The index has no positions, so a phrase needs the documents. A scan read beyond 20,000 for 80% of its node's
timeout, after the other scans of its queue. With 120,000 candidates on one node, the phrase was found in 2.5 to 2.9 s under `timeout_ms=30000`.
But those reads [failed other users' searches](extra-reads-refuse-other-users.md), also with only one such scan at a time.
Adding positions to the index was not tried.

**Cost and limits.** One posting per array. A case whose id is a date, or an integer that no float holds exactly, shares its key with other cases,
so its rows are still read. The refusal names the remedies.

**Test.** `test_exclusion_of_large_cases_keeps_their_best_rows` and `test_exclusion_of_a_case_keeps_the_rows_of_all_other_cases`.
`test_search_beyond_the_read_limit_is_answered`, `test_phrase_with_more_candidates_than_the_read_limit_is_answered` and
`test_case_with_an_ambiguous_key_is_excluded` are expected failures.
