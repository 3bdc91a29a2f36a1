# A one-way outage of 2 s in `evaluate` fails a round

**Found by** the independent promise check.

**Symptom.** Connections from one of three banks to the coordinator were reset for 2 s as `evaluate` began. Both sums were lost,
in 2 of 2 runs, and in 3 of 3 at 308960d.

**Cause.** A node tries the candidate's download once. A site's nodes share `MAX_STEP_FAILURES = 2`, and two fail 0.5 s apart.

**Still open.** No fix was tried. The node could retry its downloads for the 10 s that silence may last.

**Expected failure.** `test_round_survives_two_failed_downloads_in_the_evaluation` in
`tests/known_issues/test_training.py`.
