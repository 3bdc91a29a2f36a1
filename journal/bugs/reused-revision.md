# A reused revision released unreviewed text

**Found by** an independent test of the console.

**How it showed.** A review was opened, the site was restored from nothing, and other text got the same revision. The approval released that text.

**Cause.** A revision was the row number plus 1, and rows are assigned again after a loss.

**Fix.** After a loss, the shard adds its generation times 100,000 to every revision. That is the time in microseconds, so it outruns the rows and stays below 2**53.

**Options.** An offset from the first generation on would need no stored value, but would give every site revisions of 16 digits. Keeping the revisions of surviving rows would need a table of offsets; a review from before a loss may as well be repeated.

**Cost.** Long revisions after a loss, and one more value in the database.

**Test.** `test_revision_from_before_a_restore_approves_no_other_text` in `tests/backup/test_generations.py`.
