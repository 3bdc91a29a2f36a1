# `delete --ids-file` kept an id that `list` had escaped

**Found by** two testers.

**Symptom.** `list` printed an id with a line break or a direction mark as `\u000a` or `\u202a`. `delete --ids-file` deleted that absent spelling, and reported success. A leading U+FEFF was dropped too.

**Cause.** The terminal escaping had no inverse, and was ambiguous.

**Fix.** `format_id_line` and `read_id_lines` are inverses. Only the code points that `list` can escape are decoded, so `C:\u2024` keeps its meaning. `delete` exits with 1 if an id is stored only in the other escaping.
In a pipe, direction marks and C1 controls are printed unchanged. Otherwise a script that compares the listing with its source's ids would now delete those live rows.

**Rejected.** Doubling every backslash would change ordinary ids such as `DOMAIN\user` for those scripts.

**Cost.** None measured. **Tests:** `tests/loading/test_listing.py::test_each_listed_id_can_be_deleted` and `::test_deletion_of_another_escaping_fails`.
