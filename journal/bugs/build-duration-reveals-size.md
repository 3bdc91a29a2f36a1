# A build's duration reveals a bank's size (open)

**Found by** the developer who [rounded the progress reports](progress-reveals-document-count.md).

**Symptom.** A site with 149 documents reports 100. With `reembed_rate_limit=10` its build took 16.1 s, which gives 161. The overhead matters less in a longer build.

**Cause.** The rate limit is a consortium setting, and the coordinator and all members see when each site is ready.

**Attempt.** A prototype multiplied the rate limit by the site's count over the largest count with the same rounding. One node on a shared machine, from upload to activation:

| `reembed_rate_limit` | Documents | Duration |
|---|---|---|
| 10 | 100; 149 | 16.2 s; 16.1 s |
| 0, the default | 100,000; 149,000 | 7.6, 6.2 and 6.8 s; 9.2, 8.7 and 9.2 s |

It hides the second digit only while a limit is the bottleneck. With the default, the duration still follows the count. It also breaks the setting's documented
rate: a bank of 10M documents would build as long as one of 15M, so a limit chosen for 5 hours would take 7.5, beyond the default `rollout_timeout_s` and `round_interval_s`.
It was dropped.

**No fix keeps the other promises.** Every member sees the cutover, which is promised as soon as every site is ready. That time is the slowest site's duration. To hide it,
each site must wait for a bound that holds for its largest possible count, longest texts and slowest moment, and without a limit no such bound exists. It would also have
to misreport its progress and remaining time.

**Test.** The expected failure `test_duration_of_a_build_does_not_reveal_a_second_digit_of_the_document_count` in `tests/known_issues/test_inference.py`.
