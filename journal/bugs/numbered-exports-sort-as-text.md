# Export 99 replaces export 100

**Found by** an independent test of the [fix for the order of files](older-export-wins-by-numeric-order.md).

**Symptom.** A row was shared in `export_2024_99.csv`, and changed and private in `export_2024_100.csv`. Loading their
directory stored the old text as shared.

**Cause.** After the first four digits of a name, `_get_sort_key` pads numbers to only two digits.

**Fix.** Numbers below six digits sort by value. The order decides between two rows only if it is certain: the text order and the
numeric order agree, or the numbers can only be counters (`99`, `100`) or only timestamps. Otherwise all rows of an id are
rejected if they differ, and the message names both files. That covers `00.25` beside `00.5`, which may be seconds or versions.

**Options.** Every sort key is wrong for one of those two readings. Rejecting every disagreement of the two orders would refuse
`day=9` with `day=10`. Modification times do not survive a copy.

**Cost:** one more listing of the directory per reading, and, only if it has such names, a digest per row in the temporary
database. **Test:** `tests/loading/test_directories.py`.
