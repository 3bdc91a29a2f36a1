# A one-way outage of 2 s in `evaluate` failed a round

**Found by** the independent promise check.

**Symptom.** Connections from one of three banks to the coordinator were reset for 2 s as `evaluate` began. Both sums were lost,
in 2 of 2 runs, and in 3 of 3 at 308960d.

**Cause.** A failed download counted like a full disk. A site's nodes share `MAX_STEP_FAILURES = 2`, and two failed 0.5 s apart.
The calls of `train` for the policy, the sample and the base had the same fault. The coordinator tried its own download of the base,
and the reservation of the version number, only once.

**Fix.** A node reports a step whose call found another process unavailable as `round_step_unavailable`. The coordinator resends it, to the
next node where the phase allows that, and drops the site only at such an error 10 s or more after the phase's first. It repeats its own two calls for 10 s.

A tester then reset a slow download twice, 11 s apart, which counted as one outage. A drop now also needs four errors, because the coordinator cannot tell a download
that advances from one that times out. A site whose downloads time out is therefore awaited for four attempts.
The test is `test_round_survives_resets_that_are_further_apart_than_the_reply_timeout`.

**Rejected.** Retries within the node delay the failover to a node with a working link. Counting the error only as silence never drops a site whose
downloads time out, because its polls are answered in between.

**Result.** The round committed in 5.5 s with resets for 2 s, and in 11.4 s with dropped packets for 8 s; one run each.

**Cost.** One error code. A site with a lasting outage, or a worker that keeps dying, delays the phase by 10 s or more instead of two attempts.

**Tests.** `test_round_survives_a_short_outage_of_the_calls_of_a_site` and `test_site_whose_downloads_keep_failing_is_dropped_before_the_deadline` in
`tests/training/test_round_driver.py`; `test_round_repeats_a_failed_download_of_its_base` and `test_round_survives_a_short_outage_while_it_reserves_its_version`
in `tests/coordinator/test_recovery.py`.
