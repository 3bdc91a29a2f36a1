# One node's restart fails a round of three sites (open)

**Found by** an independent test of the known limits.

**Symptom.** The node that ran a site's round was restarted in the phase `share`. The round failed at once.

**Cause.** A round's secrets exist only in that node's memory, so its site drops out, and a sum needs three sites.

**Fix.** None was tried. With a threshold of two, each site could subtract its own update from the sum and get the other's.
Storing the secrets risks a reused mask. An automatic new round would avoid the wait for the schedule.

**Expected failure.** `test_round_of_three_sites_survives_the_restart_of_one_node` in `tests/known_issues/test_training.py`.
