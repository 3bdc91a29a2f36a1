# An older export won by the numeric order of names

**Found by** an independent test of the loader's fixes. `notes_20240314183000.csv` was read after `notes_20240315.csv`,
and shared a row that had become private.

**Cause.** All digit runs compared by value, but timestamps of two precisions sort only as text.

**Fix.** Names compare as text. Numbers are padded to four digits before the first run of four, and to two from there
on.

**Options and limits.** Plain text order would put `day=10` before `day=9` again. Recognising dates would be a further
guess.

**Cost:** `part-10000` precedes `part-9999`, as in earlier releases. **Test:** `tests/loading/test_reading.py`.
