# Export 99 replaces export 100 (open)

**Found by** an independent test of the [fix for the order of files](bug-older-export-wins-by-numeric-order.md).

**Symptom.** A row was shared in `export_2024_99.csv`, and changed and private in `export_2024_100.csv`. Loading their
directory stored the old text as shared.

**Cause.** After the first four digits of a name, `_get_sort_key` pads numbers to only two digits.

**Fix.** None was tried, for lack of time. `load` could reject an id whose last row differs between the numeric and the text
order.

**Expected failure.** `test_export_100_is_read_after_export_99` in `tests/known_issues/test_loading.py`.
