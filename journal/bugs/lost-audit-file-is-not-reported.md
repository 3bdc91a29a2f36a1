# A lost audit file was not reported

**Found by** an independent tester, who deleted a stopped process's newest file, or emptied its only one. 20 of 20 records were
missing, and `audit verify` and `audit export` exited with 0.

**Cause.** Readers saw a loss only as a gap between two blocks. A restart listed only `.audit` files, and replaced the `.digests` file
of the missing one.

**Fix.** Readers compare each file's end with its digests, and report digests that follow the newest file. The writer creates an empty
file for those and continues after them. Such a file is archived and expires like any other; otherwise it would be reported forever.

**Cost.** A plain copy of a running log is reported as incomplete if its `.digests` file was copied after further writes.

**Second fix.** Another tester removed the oldest file, which looked like retention. Digests without their file or an `.archived` marker are now
reported at any position (`test_missing_oldest_file_is_reported_unless_it_was_archived`). Removing the digests too still looks like retention.

**Third fix.** A tester of that fix found two more silent cases, both with a running gateway that had lost its oldest file.

- An export of several pages exited with 0. The errors for missing files followed the last block, and a query stops before the blocks that were
  written after its first page. They now precede the first block, so every page reports them, for one more directory listing per page
  (`test_lost_file_is_reported_by_a_query_that_ends_before_the_newest_block`).
- `audit archive` listed only existing files, so the archive looked complete. It now copies a lost file's digests
  (`test_archive_shows_lost_files_until_they_are_recovered`). Archiving an empty file in its place was rejected: its marker would let retention delete a
  recovered file without a copy.

**Fourth fix.** A tester of the third fix lost the oldest file and changed a record in another. `verify` and `export` named only the lost file,
because both report one error and that one now came first. They now name the first lost file and the first other damage
(`test_lost_file_does_not_hide_a_changed_block`). A later page that names only the lost file no longer replaces that report.

**Fifth fix.** The gap after a lost middle file still counted as the first damage, and hid the rest. Both commands now name every lost file, and up to three
errors of each damaged file per page. `export` joins its pages' reports (`test_every_lost_and_changed_file_is_named`). So `verify` reads a damaged log to its end.

**Test.** `test_lost_file_is_reported_before_and_after_restarts` in `tests/audit/test_damage_and_paging.py`, and
`test_lost_file_is_archived_and_expires_like_any_other` in `tests/audit/test_retention.py`.
