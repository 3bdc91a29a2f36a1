# Three ambiguous exports load without a rejection (open)

**Found by** an independent test of the clients.

**Symptom.** A CSV that was truncated after its last delimiter shared its last row. Below a directory `id=7/`, rows without ids
all got that id, and only the last was kept. `--date` read `2024-03-15-05:00` as five o'clock.

**Cause.** Each is also a valid input: a row with an empty flag, a partition with several versions of one row, and a date with a
time.

**Fix.** None was tried, for lack of time.

**Expected failure.** The last three tests of `tests/known_issues/test_loading.py`.
