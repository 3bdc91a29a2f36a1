# A complete export without a final line break replaces nothing (open)

**Found by** an independent loader test of commit c5aab1c.

**Symptom.** `--replace-cases` of a CSV file that ends in an empty flag without a line break exits with 1. Withdrawn rows stay, and changed rows without ids are rejected. 4c9f90c replaced them.

**Cause.** The file is treated as possibly truncated.

**Why it is open.** Its bytes equal those of a longer export that is truncated at that flag, so no rule separates them. Accepting it, as
5f03416 did, deleted the rows after a truncation with exit code 0 (`truncated-file-deletes-rows.md`). Overwriting only the numbered
rows could lose a row that has moved into the missing part. The refusal loses nothing and names its remedy.

**Test:** `tests/known_issues/test_loading.py`.

**Failed attempt (e525c26, undone).** It removed the check, on the wrong assumption that loading the whole file undoes a deletion.
An independent loader test showed, in 2 of 2 runs, that the deletion discards a flag that was set through the API, so the reload
shared that row. That leak is worse than the refusal. A truncation at a line end still has this effect, and the README's remedy says so.
