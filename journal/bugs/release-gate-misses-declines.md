# The release gate accepts some harmful models (open)

**Found by** the gate's own measurements, in [release-gate.md](../release-gate.md).

**Symptom.** Identifier probes fell from 0.42 to 0.19 over several rounds, and with `lexical_weight=1` SQuAD fell from 0.847 to
0.822. Nothing was rejected.

**Cause.** Probes compare consecutive versions. Held-out documents share their cases with trained ones, and descendants of weights
that 0.1.0 trained keep its split by query.

**Fix for the probes.** They also compare with the *origin*: version 1, or the upload from which the weights descend. That bounds the total decline.
A model that is already below the bound is replaced only by one whose probes did not fall further. At first a rollback set a new origin, which [stalled training](rollback-resets-gate-origin.md).
Single runs of ten rounds over four sites, with the default encoder:

| Data | Probe MRR: origin, after round 1, lowest later | Rounds rejected against the best probes so far |
|---|---|---|
| Banking77 | 0.939, 0.990, 0.956 | 0 |
| SQuAD | 0.346, 0.531, 0.364 | 5 |
| Synthetic | 0.337, 0.462, 0.356 | 0 |

Comparing with the best probes was rejected: on SQuAD it held the held-out MRR at 0.815 instead of 0.820. None of these runs fell below its origin.
Frozen MiniLM on Banking77 fell from 0.339 to 0.284 with up to 4,000 pairs per site, and was released. With 800 pairs, and without the new check, it fell to
0.270, which is at the tolerance. So a larger consortium, whose standard error is smaller, may see such rounds rejected. Fine-tuned transformers were not measured.

**Cost.** Each site loads one more model for the evaluation, and encodes the probes twice more.

**Open: topics without pairs.** Nothing says which documents are relevant there. Holding out whole topics was tried: with one SQuAD article per site held
out and `lexical_weight=1`, held-out MRR fell from 0.867 to 0.842, but within the tolerance plus three standard errors, and all ten rounds were released.
Such a split would also keep whole topics out of training, and invalidate the held-out pairs of existing weights.

A second attempt derived queries from up to 512 documents without pairs per site: an excerpt of up to 8 words; up to 8 random words plus half as many of another
document; and an excerpt that is removed from its document (cloze). The table has paired z-scores of the default ranking's geometric MRR in rounds 3 to 10 against
round 1. Single runs over four sites:

| Data | Test nDCG@10, rounds 1 and 10 | Excerpt | Random words | Cloze |
|---|---|---|---|---|
| SQuAD, `lexical_weight=1` (harmful) | 0.847, 0.821 | -2.3 to -2.8 | -1.9 to -2.4 | +3.5 to -0.5 |
| Banking77 (useful) | 0.736, 0.811 | -1.2 to -1.9 | -2.9 to -4.6 | +13.2 to +9.3 |

Under the gate's rule, none rejected a SQuAD round, and random words rejected six useful Banking77 rounds. Such queries measure literal overlap, which useful training also gives up.
Excerpts fell by 1.3% in the harmful run and 1.4% in the useful one, so more queries would reject both. The attempt was dropped.

**Tests.** `test_gradual_decline_of_identifier_search_is_rejected` in `tests/training/test_release_gate.py`, and the expected failure
`test_decline_on_a_topic_without_pairs_is_rejected` in `tests/known_issues/test_training.py`. Both use constructed models.
