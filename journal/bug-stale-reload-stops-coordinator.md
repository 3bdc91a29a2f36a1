# A reload of an outdated consortium file stops the coordinator (open)

**Found by** an independent test of the fixes to rollouts and the operator's tools.

**Symptom.** The only coordinator reloaded a consortium file of an earlier `revision`. It logged `reload complete` and kept
`tenbridge_reload_failed` at 0, but did not lead until it got the current file, in 2 of 2 runs. A warning named the cause.

**Cause.** Only the takeover compares revisions. It runs after the reload has ended the term, and retries instead of returning to the
earlier files.

**Fix.** None was tried, for lack of time. The reload could refuse a `revision` below the running one.

**Expected failure.** `test_coordinator_keeps_leading_after_it_reloads_an_outdated_consortium_file` in
`tests/known_issues/test_operations.py`.
