# A record with `source: "row"` survived the deletion of its case

**Found by** a tester.

**Cause.** That value marks an earlier release's split row without a case, whose `case_id` only names the row. The term index and the case deletion ignore it. Any client could send it.

**Fix.** A line with this source and a `case_id` is rejected, unless it is a legacy chunk or announces some, and the case is the row's id.

**Wrong guess.** Treating a `case_id` that differs from the row's id as a real case looked like a change of one function. But the term index has no key for it, so no deletion would select the record.

**Cost.** A client that sends this source must choose another.

**Test.** `test_source_that_would_exclude_a_record_from_its_case_is_refused` in `tests/records/test_write_outcomes.py`.

**A failed attempt for stored records** (eefa6a01, reverted). 0.3.0 rebuilds the term segments anyway, so the index, case deletions and grouping ignored only a `case_id` that named the record's own row.
A tester then showed on real data of c6df0b5 that its loader stores a row `"81    "` with the `case_id` `81`. Deleting the real case `81` deleted that unrelated row, which is worse than the bug.
That loader renames rows in further ways, such as `81.0`, so no comparison of id and case is known to be safe. The attempt also missed records until their segments were rebuilt, and one whose id is its case.

**Still open** for records that 0.2.0 has stored. The expected failure is `test_stored_record_with_the_reserved_source_is_found_by_its_case` in `tests/known_issues/test_storage.py`.
