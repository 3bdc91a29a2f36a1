# One incomplete shard made an erasure discard the active index's segments

**Found by** an independent reading of the code, and reproduced in a unit test only.

**Symptom.** The node's other shards were scanned exactly until the incomplete one had its vectors and the index was built again.

**Cause.** A pass discarded the segments of any incomplete index, assuming that nothing searches it. Completeness is judged for each shard.

**Fix.** If any shard is complete, the pass rebuilds the segments without the incomplete ones.

**Test.** `tests/erasure/test_incomplete_shard.py`.
