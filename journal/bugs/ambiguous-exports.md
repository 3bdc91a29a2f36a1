# Three ambiguous exports load without a rejection

**Found by** an independent test of the clients.

**Symptom.** A CSV that was truncated after its last delimiter shared its last row. Below a directory `id=7/`, rows without ids
all got that id, and only the last was kept. `--date` read `2024-03-15-05:00` as five o'clock.

**Cause.** Each is also a valid input: a row with an empty flag, a partition with several versions of one row, and a date with a
time.

**Fix.** Each is rejected with its cause: a file that ends, without a line break, where a flag would start; a second row that
takes its id from one directory; and `-HH:MM` directly after a date, if that is the offset of a zone.

**Options.** Rejecting every last line without a line break would refuse most files that editors save. Refusing `id=VALUE`
would refuse datasets that are partitioned by id. Reading the offset as a zone would be the opposite guess.

**Later.** An independent test showed that editors save such files, so the first rejection refused valid exports. The row is now saved as
private, with a warning and exit code 0. If it is stored unchanged, it keeps its flag, so that a reload hides nothing
(`test_row_replacement.py`).

**Cost:** that row of a complete file is hidden from other banks until it is loaded with `false`. **Test:** `test_delimited.py`, which truncates a
row at every character, `test_directories.py` and `test_reading.py` in `tests/loading`.
