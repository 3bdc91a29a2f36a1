# A record with `source: "row"` survived the deletion of its case

**Found by** a tester.

**Cause.** That value marks an earlier release's split row without a case, whose `case_id` only names the row. The term index and the case deletion ignore it. Any client could send it.

**Fix.** A line with this source and a `case_id` is rejected, unless it is a legacy chunk or announces some, and the case is the row's id.

**Wrong guess.** Treating a `case_id` that differs from the row's id as a real case looked like a change of one function. But the term index has no key for it, so no deletion would select the record.

**Cost.** A client that sends this source must choose another.

**Test.** `test_source_that_would_exclude_a_record_from_its_case_is_refused` in `tests/records/test_write_outcomes.py`.

**Stored records** at first stayed open, because their term segments lack the key. But 0.3.0 rebuilds those segments for other new keys. So the index, case deletions and grouping now ignore
only a `case_id` that names the record's own row, as every earlier loader wrote it. Until a shard's segments are rebuilt, a deletion still misses such a record. `tests/storage/test_own_cases.py` shows this.
`test_case_id_of_a_caseless_row_has_no_keys` gave its row an unrelated id, which no loader did, and now gives it the row's.
