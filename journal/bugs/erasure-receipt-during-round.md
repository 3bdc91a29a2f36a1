# A receipt was issued while a training sample held the text

**Found by** an independent test of the operator's tools. At a site with more nodes than replicas, a document was deleted and erased
during a round. The receipt came at once, and the training node's sample kept the text until the round ended.

**Cause.** A pass waited for the round's files only if a local shard had new dead rows, but a sample is drawn from all shards.
The wait for snapshot transfers had the same condition.

**Fix.** Every pass waits for both. A round's directory is therefore removed repeatedly until it is gone.
Discarding the sample instead would fail the round, which three banks cannot absorb.

**Cost.** An erasure during a round always waits for it, up to `round_timeout_s`, also if nothing was deleted.

**Test:** `test_receipt_waits_for_the_sample_of_a_node_without_dead_rows` in `tests/erasure/test_obstacles.py`.
