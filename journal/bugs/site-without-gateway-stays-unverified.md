# A site whose nodes all restart is missing until a gateway runs (open)

**Cause.** A restarted replica serves only once a gateway or a serving peer has ruled out a [rollback of all disks](rollback-reuses-position.md).

**Attempts.** Serving after 10 s without either was built, and served deleted documents. [Stop records](../restart-proofs.md) do not help: a running node must confirm one, and `run_rollback_of_two_disks` loses a write if stopped ones may.

**Proof.** Stop all nodes cleanly, and copy their disks. In one history they start again. In the other they start, acknowledge a delete, and return to the copies. With the gateways down, every running process of the site has the same state in both.
No other bank knows of the delete, which must succeed without them. So serving in the first history returns a deleted document in the second.

**Expected failure.** `test_site_without_a_gateway_serves_after_all_its_nodes_restart` in `tests/known_issues/test_absent_processes.py`.
