# The release gate sometimes rejected a test's round

**Found by** an independent repetition of the test suite: `test_round_builds_its_version_from_stored_features` failed in 1 of 27
runs, because the held-out MRR fell from 0.620 to 0.415 on 36 queries.

**Cause.** The first guess was that the head's SGD diverges for some seeds. The round was repeated in one process with 300 seeds:

| Candidate | Default ranking (reference 0.620) | Dense ranking (reference 0.093) |
|---|---|---|
| The round's term statistics, no training | 0.519 | 0.093 |
| Statistics and training: minimum, median, maximum | 0.402, 0.580, 0.759 | 0.075, 0.161, 0.258 |
| Training alone (100 seeds) | 0.573, 0.676, 0.773 | 0.097, 0.161, 0.229 |

Training helps. The decline comes with the first statistics of the test's 50 equally frequent words, beside a backbone of random
weights whose scores are mostly noise. The gate rejected 2 of the 300 candidates, and those were in fact worse. The test was at
fault: it is about stored features, but needed a random model to pass a check of quality.

**Fix.** The module sets `release_gate_tolerance=1`, which still rejects a non-finite model. Its assertions are unchanged. A
statistics-only round beforehand, or `lexical_weight=0` (0 rejections in 300), would only have made the failure rarer.

An independent review found that weaker, so `tests/training/test_frozen_round.py` puts seeded rounds through the default gate.

**Cost:** none in the product.
