# A dropout during the evaluation failed both sums

**Found by** an independent test of versions and training. Of four sites, three trained. One of those was killed in the phase `evaluate`, and nothing was published.

**Cause.** Only the weights' participants evaluated, and their failure ended the round.

**Fix.** The round then builds and evaluates a candidate of the statistics alone. Wrong shares still fail the whole round, as promised.

**Cost.** A second evaluation in that case. If the first one used up the phase's deadline, the round still fails.

**Test:** `test_statistics_commit_if_too_few_trainers_evaluate` in `tests/training/test_round_driver.py`.
