# The older text of a row was saved without a report

**Found by** an independent loader test of commit c5aab1c.

**Symptom.** Of `jan.csv` and `feb.csv` in one directory, the text of January was saved, with exit code 0.

**Cause.** Every order of words, and of dates that end with their year, counted as an order of age.

**Fix.** A row that differs between two files is reported unless their paths first differ in a rising counter or time. A date
that does not start with its year must rise in each valid reading. What is saved is unchanged.

**Options.** Rejecting the rows would stop loading `base.csv` and `delta.csv`, and [once restored old text](bug-flag-conflict-reverts-row.md).
Modification times change with every copy. Sorting by month names would be a fourth guess at the order.

**Cost:** exit code 1 also where such names happen to sort by age, and a digest per row in such directories.

**Still open, with proof.** The same `dec.csv` and `jan.csv` are one year's exports, or those of a turn of the year, so no rule selects
the newer text. A name such as `15-03` also counts as a rising time.

**Test:** `tests/loading/test_directories.py`, and the expected failure `test_flag_conflict_keeps_the_text_of_the_newer_file`.
