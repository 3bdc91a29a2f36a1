# A test of segment sharing depended on the previous test's searches

**Found by** CI on a busy machine. It recurred in one of eight runs, with two clusters and two busy loops on each pair of cores.

**How it showed.** In `test_next_node_builds_while_the_last_is_down`, the first node did not copy from the second. In the reproduction the second had copied from the first, so the segment was still built once.

**Cause.** A node's estimate of its search rate halves every 3 s, so the previous test's 21 searches made the next build a [local backfill](../local-backfill.md).
After that, by design, the first node to have all vectors builds the segment. The test expects the order of a shared backfill, which held only if the second node was not late.

**Fix.** The product is unchanged. The module's cluster always uses the shared backfill, and keeps all its assertions. The other order had no test with real processes, and now has one.

| Rejected change | Why |
|---|---|
| A late node keeps its rank until a peer really computes | By calculation, it delays a site's build by up to 5 s per late node, only to fix the order |
| A shorter memory of searches | A test can still publish just after a search, and a node that gateways avoid needs the memory |

**Test.** `tests/process/test_local_segment_sharing.py` holds back each of the two nodes in turn, and requires it to copy from the other.
