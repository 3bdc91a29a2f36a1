# The older text of a row is saved without a report (open)

**Found by** an independent loader test of commit c5aab1c.

**Symptom.** Of `jan.csv` and `feb.csv` in one directory, the text of January was saved, with exit code 0.

**Cause.** Every order of words, and of dates that end with their year, counted as an order of age.

**Failed attempt (e525c26, undone).** A row that differs between two files was reported unless their paths first differ in a rising counter or time. A date
that does not start with its year had to rise in each valid reading.

An independent loader test loaded `batch-1/` to `batch-1030/`, each with `alerts.csv` and `notes.csv`. The two words made the directory
unordered, so a row that changed between the batches 95 and 1020 was not saved at all. A dry run of 50,000 rows in `region=east/`
and `region=west/` took 7.5 instead of 4.8 s. Names that do sort by age, such as `base` and `delta`, gave exit code 1 too.

**Options.** Rejecting the rows would stop loading `base.csv` and `delta.csv`, and [once restored old text](flag-conflict-reverts-row.md).
Modification times change with every copy. Sorting by month names would be a fourth guess at the order.

**Still open, with proof.** The same `dec.csv` and `jan.csv` are one year's exports, or those of a turn of the year, so no rule selects
the newer text.

**Test:** `tests/loading/test_directories.py`, and the expected failure `test_flag_conflict_keeps_the_text_of_the_newer_file`.
