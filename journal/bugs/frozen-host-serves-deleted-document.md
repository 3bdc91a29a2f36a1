# A frozen host serves a deleted document

**Found by** a tester, from an assumption in the manual.

**Symptom.** A node and a gateway were paused, and a preloaded library hid the pause from their clock, as a hypervisor can. Another gateway confirmed a delete.
Their network returned 1 s after they resumed. In 5 of 5 trials, all 24 searches returned the document.

**Cause.** A replica detects a frozen clock from its callers' clocks. Two clocks that froze together show no offset, so the lease seems valid.

**Open: no fix keeps read leases.** Until a message arrives, the host's state and clocks equal those of a run without the pause, in which the lease is valid and the
replica answers without asking anyone. Only a probe of a majority for every search tells the two apart. That gives up leases, and was not tried.

**Expected failure.** `tests/known_issues/test_frozen_host.py`.
