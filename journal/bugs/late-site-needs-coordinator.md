# A site that missed a cutover cannot search without a coordinator

**Found by** an independent test of the known limits.

**Symptom.** Its searches still got 503 `version_not_ready` after 30 s, although three other sites held the weights. Puts
succeeded.

**Cause.** A node fetches weights only from its own site and from coordinators.

**Fix.** Nodes serve the weights of their active and building versions to other members, who receive them anyway. After its usual sources,
a gateway or node asks one random node of another site per attempt, and verifies the digest of the signed record.

**Wrong guess.** Letting only nodes fetch did not help: the late site's nodes learn the record from their gateway's searches, which needed the
weights. Gateways also reach other banks through the documented firewall rules, which nodes may not.

**Second fix.** Where a firewall keeps nodes apart, the bank then searched the others, but built and saved nothing. A node's last source is now a gateway of its site that has the weights.
It cannot call one, so a heartbeat's reply asks for the first chunk, and each chunk's reply for the next (`node/state/model_relay.py`).

**Cost.** One method for other members, and one for the own gateways. A gateway of release 0.2.0 ignores the request, which costs each attempt 3 s.

**Tests.** `test_site_that_missed_a_cutover_searches_without_a_coordinator` and `test_late_site_behind_a_firewall_saves_documents_without_a_coordinator` in `tests/process/test_rollout_faults.py`.
