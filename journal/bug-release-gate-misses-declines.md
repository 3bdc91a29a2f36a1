# The release gate accepts some harmful models (open)

**Found by** the gate's own measurements, in [release-gate.md](release-gate.md).

**Symptom.** Identifier probes fell from 0.42 to 0.19 over several rounds, and with `lexical_weight=1` SQuAD fell from 0.847 to
0.822. Nothing was rejected.

**Cause.** Probes compare consecutive versions. Held-out documents share their cases with trained ones, and descendants of weights
that 0.1.0 trained keep its split by query.

**Fix.** None was tried. Comparing probes with the best version could stop useful training. Holding out whole cases is untested.

**Expected failure.** `test_gradual_decline_of_identifier_search_is_rejected` in `tests/known_issues/test_training.py`. It uses
constructed models. The decline on SQuAD needs that data set and has no test, nor has the split by query.
