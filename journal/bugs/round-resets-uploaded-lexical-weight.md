# A round reset an upload's lexical weight

**Found by** an independent test of versions and training. A round without pairs changed the weight from 3 to 8.

**Cause.** The current weight was kept only if it was one of the round's own choices.

**Fix.** Any current weight of at least 1 is the first choice.

**Cost.** None.

**Test:** `test_round_without_pairs_keeps_an_uploaded_lexical_weight` in `tests/training/test_round_driver.py`.
