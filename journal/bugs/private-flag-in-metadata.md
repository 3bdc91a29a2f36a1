# A flag in a similar column was ignored

**Found by** an independent test with realistic exports. `metadata.private`, `PRIVATE_FLG` and a nested flag beside a
null were shared. A flattened `metadata.case_id` was no case.

**Cause.** Only the whole name was compared, and only if no `private` column existed.

**Fix.** Whenever the row has no flag, every column and nested field is compared word by word. A true value under any
name with that word rejects the row, except in terms such as `private_banking`. The case is also read from a flattened
column and from JSON text, and wins over the path's. An empty case groups nothing.

**Options and limits.** A longer list of affixes would fail in the unsafe direction.

**Cost:** rows without a flag have their nested fields read. **Test:** `tests/loading/test_private_flags.py` and
`tests/loading/test_spellings.py`.
