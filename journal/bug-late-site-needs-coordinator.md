# A site that missed a cutover cannot search without a coordinator (open)

**Found by** an independent test of the known limits.

**Symptom.** Its searches still got 503 `version_not_ready` after 30 s, although three other sites held the weights. Puts
succeeded.

**Cause.** A node fetches weights only from its own site and from coordinators.

**Fix.** None was tried, for lack of time. Members could serve committed weights to each other, because the signed record names
their digest. That adds a method to the trust boundary.

**Expected failure.** `test_site_that_missed_a_cutover_searches_without_a_coordinator` in `tests/known_issues/test_rollouts.py`.
