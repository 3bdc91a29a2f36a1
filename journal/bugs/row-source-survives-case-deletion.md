# A record with `source: "row"` survived the deletion of its case

**Found by** a tester.

**Cause.** That value marks an earlier release's split row without a case, whose `case_id` only names the row. The term index and the case deletion ignore it. Any client could send it.

**Fix.** A line with this source and a `case_id` is rejected, unless it is a legacy chunk or announces some, and the case is the row's id.

**Wrong guess.** Treating a `case_id` that differs from the row's id as a real case looked like a change of one function. But the term index has no key for it, so no deletion would select the record.

**Cost.** A client that sends this source must choose another.

**Test.** `test_source_that_would_exclude_a_record_from_its_case_is_refused` in `tests/records/test_write_outcomes.py`.

**Still open** for records that 0.2.0 has stored. Their term segments lack the key, so a fix must build every bank's term index again, or read every record at a case deletion. Neither was built.
The expected failure is `test_stored_record_with_the_reserved_source_is_found_by_its_case` in `tests/known_issues/test_storage.py`.
