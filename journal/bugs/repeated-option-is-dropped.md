# A repeated option lost its first value

**Found by** an independent test of the clients. `--id A --id B` overwrote rows, `--private A --private B` shared them,
and the first `--ids-file` was not deleted.

**Cause.** The parser keeps the last value of a single option.

**Fix.** `--ids-file` is repeatable. A second `--id`, `--case-id`, `--private` or `--excerpt` is a usage error.

**Cost:** none. **Test:** `tests/loading/test_spellings.py`.
