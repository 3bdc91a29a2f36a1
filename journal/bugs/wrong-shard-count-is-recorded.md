# Upgraded data refuses its true shard count after one wrong start

**Found by** an independent test of the fixes to rollouts and the operator's tools.

**Symptom.** A node with two shards of 4c9f90c first started with `shard_count=4`. With the count corrected, it refused its data and
advised "the configuration that wrote this directory, or an empty directory", in 2 of 2 runs. Without the wrong start it opened.

**Cause.** Such a start [was not detected](changed-shard-count-opens-old-data.md). It recorded the wrong count in `placement.json` and created
the additional shards, and `check_placement` then refused both.

**Fix.** The stored ids now refuse a wrong count. That alone is not enough: one node's ids can fit it, while another node refuses it. So an
upgraded directory records its count only once running nodes report every shard as initialized. Shards beyond the count that never held a
document are ignored.

**Cost.** One call a second to the site's nodes until then.

**Test.** `test_node_whose_ids_fit_a_wrong_shard_count_accepts_the_true_one_again` in `tests/process/test_placement.py`.
