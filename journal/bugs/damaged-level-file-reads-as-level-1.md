# A damaged `feature-level` file read as level 1

**Found by** a tester, by reading. It was harmless while level 1 was the only one.

**Cause.** `StateFile` treats a damaged file like an absent one, and an absent file means level 1. A finalised process would then write level 1 files over
those of level 2, and skip the protections of that level, until a peer told it the level.

**Fix.** Only a finalisation creates the file, so its existence proves at least level 2. The process works at that level, and writes the file again once a
shard, a peer or the consortium's record confirms it.

**Rejected.** Refusing to start, which turns one bad sector into an outage. Assuming `SUPPORTED_LEVEL`: in a later release, that would spread a level that nobody has finalised.

**Cost.** None. Release 0.2.0 still starts on such a directory, and stops when it learns the level.

**Test.** `tests/formats/test_feature_levels.py::test_damaged_level_file_keeps_the_finalised_level_and_is_repaired`.
