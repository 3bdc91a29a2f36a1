# `healthy` is true while the audit log refuses every search

**Found by** the independent promise check.

**Symptom.** With a full disk at a site's only gateway, every search got 503. `problems` named the cause, but `healthy` was true.

**Cause.** `_get_status` computes `healthy` without the problems of processes, of which only `audit_failing` refuses requests.

**Still open.** No fix was tried. That one problem should count.

**Expected failure.** `test_site_is_unhealthy_while_its_gateway_cannot_write_its_audit_log` in
`tests/known_issues/test_http.py`.
