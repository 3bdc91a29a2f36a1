# Slow training also failed the term statistics

**Found by** an independent test of versions and training. With more pairs than a site could train in time, both sums dropped it, so an uploaded model never got statistics.

**Cause.** One job counted and trained, and both train steps awaited it.

**Fix.** For a slow encoder, that job ends after counting. Only the weights' step awaits the training, which runs in another process.

**Cost.** None beyond that of `cancelled-round-blocks-next-round.md`.

**Test:** `test_slow_training_is_cancelled_and_the_statistics_commit` in `tests/training/test_round_driver.py`.
