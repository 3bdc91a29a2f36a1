# An unrelated `*.sst` file blocked every erasure

**Found by** an independent test that created `._000009.sst` in a database's directory, as a copy through macOS does.

**Symptom.** The erasure timed out, "waiting for a backup of shard 0".

**Cause.** The pass took every `*.sst` that was not live for a replaced file, and waited for its removal. The term index's pattern was
too wide as well, and removed a file such as `2027-01.tar`.

**Fix.** Both match only the names that they create.

**Test.** `tests/erasure/test_unrelated_files.py`.
