# A padded case misses its CSV rows (open)

**Found by** an independent test of the [fix for padded ids](bug-padded-ids-merge-or-miss.md).

**Symptom.** A padded case was loaded from CSV, and then from JSON Lines with `--replace-cases` and one row less. That row
stayed, also after `delete --case` with the padded spelling. All commands exited with 0.

**Cause.** CSV drops the padding and JSON Lines keeps it, so there are two cases. `delete` names the other one only if the
given one is empty.

**Fix.** None was tried, for lack of time. `load` could reject a padded case whose trimmed spelling is stored.

**Expected failure.** `test_padded_case_replaces_its_csv_rows` in `tests/known_issues/test_loading.py`.
