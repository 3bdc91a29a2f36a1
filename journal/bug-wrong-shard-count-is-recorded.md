# Upgraded data refuses its true shard count after one wrong start (open)

**Found by** an independent test of the fixes to rollouts and the operator's tools.

**Symptom.** A node with two shards of 4c9f90c first started with `shard_count=4`. With the count corrected, it refused its data and
advised "the configuration that wrote this directory, or an empty directory", in 2 of 2 runs. Without the wrong start it opened.

**Cause.** Such a start is [not detected](bug-changed-shard-count-opens-old-data.md). It records the wrong count in `placement.json` and creates
the additional shards, and `check_placement` then refuses both.

**Fix.** None was tried, for lack of time. The first start could check that stored ids map to their shards before it records the count.

**Expected failure.** `test_upgraded_directory_is_accepted_after_a_wrong_shard_count_is_reverted` in
`tests/known_issues/test_operations.py`.
