# A build's duration reveals a bank's size (open)

**Found by** the developer who [rounded the progress reports](bug-progress-reveals-document-count.md).

**Symptom.** A site with 149 documents reports 100. With `reembed_rate_limit=10` its build took 16.1 s, which gives 161. The overhead matters less in a longer build.

**Cause.** The rate limit is a consortium setting, and the coordinator and all members see when each site is ready.

**Options, none tried.** Reporting readiness only after the time of the next rounded count makes a rollout up to twice as long. Scaling the rate to
the rounded count exceeds the limit by up to a half. Without a limit, the duration still depends on size and hardware.

**Test.** The expected failure `test_duration_of_a_build_does_not_reveal_a_second_digit_of_the_document_count` in `tests/known_issues/test_inference.py`.
