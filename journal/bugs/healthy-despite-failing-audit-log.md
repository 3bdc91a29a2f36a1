# `healthy` is true while the audit log refuses every search

**Found by** the independent promise check.

**Symptom.** With a full disk at a site's only gateway, every search got 503. `problems` named the cause, but `healthy` was true.

**Cause.** `_get_status` computed `healthy` without the problems of processes, of which only `audit_failing` refuses requests.

**Fix.** A failing audit log of the gateway or of any node makes `healthy` false. A node's log counts because that node refuses other members'
searches and access requests. Reading the code showed one more refusal that status omitted: a gateway that has not loaded the active model.
A failed reload and an overdue archive fail no request, so they stay in `problems` only.

**Cost.** None. Starts and rolling restarts wait for `replicas_healthy`, which is unchanged.

**Test.** `test_gateway_refuses_all_but_diagnosis_and_the_withdrawal_of_access` and `test_nodes_refuse_other_sites_but_serve_their_own_gateway` in
`tests/audit/test_write_failures.py`.
