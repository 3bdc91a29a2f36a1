# A reload of an outdated consortium file stops the coordinator

**Found by** an independent test of the fixes to rollouts and the operator's tools.

**Symptom.** The only coordinator reloaded a consortium file of an earlier `revision`. It logged `reload complete` and kept
`tenbridge_reload_failed` at 0, but did not lead until it got the current file, in 2 of 2 runs. A warning named the cause.

**Cause.** Only the takeover compares revisions. It runs after the reload has ended the term, and retries instead of returning to the
earlier files.

**Fix.** A coordinator's reload refuses a `revision` below the running one before it changes anything. The signing key is now checked at the
same point; its check ran after the new members had been trusted.

**Cost.** None.

**Test.** `test_coordinator_keeps_leading_after_it_reloads_an_outdated_consortium_file` in `tests/process/test_rollout_faults.py`.
