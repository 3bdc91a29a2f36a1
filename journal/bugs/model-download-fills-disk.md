# A model download filled a node's disk

**Found by** a tester, who published a model of 324 MiB to a node with 300 MiB free. The download took every byte, failed and repeated, and the node exited when a log write met the full disk.

**Cause.** Only the backfill checked the free space.

**Fix.** After the first chunk, which gives the size, a download fails with ENOSPC unless it leaves the reserve of 256 MiB, or as much as the model's size if that is less.
In one repetition of the tester's run, the node kept 279 MiB free and kept running, and the status named the missing space.

**Rejected.** Requiring the whole reserve for every model. A node or gateway with 200 MiB free could then not fetch 2 MiB of weights, without which it cannot serve.

**Cost.** One `statvfs` per download. A model that would just fit is refused.

**Still open.** Smaller models can use part of the reserve (`test_download_of_a_small_model_keeps_the_disk_reserve`). From reading, so can a round's scratch files and segment copies.

**Test.** `test_download_leaves_the_reserve_or_the_size_of_its_model` in `tests/storage/test_disk_errors.py`.
