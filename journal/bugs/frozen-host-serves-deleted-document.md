# A frozen host served a deleted document

**Found by** a tester, from an assumption in the manual.

**Symptom.** A node and a gateway were paused, and a preloaded library hid the pause from their clock, as a hypervisor can. Another gateway confirmed a delete.
Their network returned 1 s after they resumed. In 5 of 5 trials, all 24 searches returned the document.

**Cause.** A replica detects a frozen clock from its callers' clocks. Two clocks that froze together show no offset, so the lease seems valid.

**Wrong guess.** This page first concluded that only a probe of a majority for every search could help, which gives up leases. But only a caller of the own site can share the host,
and the node needs only another host's clock, not the state of each shard.

**Fix.** Before it answers a search of its own site, a node that holds a lease waits for a peer's answer to one probe, of one shard. That answer carries the peer's clock, which revokes all leases after a pause.
Concurrent searches share the probe. It is the existing probe, so it also works beside release 0.2.0.

**Rejected,** by reasoning:

- `confirm_read` on every shard. It sends eight times the probes, and waits until the writes in flight are applied, so a slow disk would delay searches.
- Probing during the scan. It hides the round trip, but needs a second scan whenever a new caller's first request revokes the leases. The own site is also the nearest, so the search waits for others anyway.
  That was wrong for a saturated site, and the probe [now overlaps the scan](planned-restart-fails-searches.md).

**Cost.** One round trip within the site per own search, and a second if other nodes hold some of the shards. The [measured median](../cost-of-the-first-fixes.md) rose by 0.1 ms, within the runs' range. Other banks' searches are unchanged. A node that is cut off from both peers
stops answering its own site at once, instead of after its lease.

**Left.** Another bank's search can reach a second node of the paused host through a first one, before any peer's message does. That needs two nodes of one site on one host.

**Test.** `tests/process/test_frozen_host.py`, on real processes. The simulation's expected failure in `tests/known_issues` shows what is left.
