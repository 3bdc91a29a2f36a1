# One node's restart fails a round of three sites

**Found by** an independent test of the known limits.

**Symptom.** The node that ran a site's round was restarted in the phase `share`. The round failed at once.

**Cause.** A round's secrets exist only in that node's memory, so its site drops out, and a sum needs three sites.

**Fix.** If both sums fail after a site lost the node with its secrets, and one of that site's nodes answers, the round starts again under
its number, in the time that remains. Every site samples and trains again with new secrets, and that site prefers another node. There are at most four attempts.

**Rejected.** A threshold of two: each site could subtract its own update and get the other's. Storing the secrets: it risks a reused mask.
A new round: `tenbridge round --wait` would still fail.

**Cost.** The repeated training, and one field in a step. At first an attempt could also follow an unmasking, which [was a leak](round-unmasks-two-sets.md).

**Test.** `test_round_of_three_sites_survives_the_loss_of_one_node` in `tests/training/test_round_driver.py`, for each phase.
