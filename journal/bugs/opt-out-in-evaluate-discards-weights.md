# An opt-out and a short pause discarded a round's weights

**Found by** the independent promise check.

**Symptom.** One of three banks turned training off after its update was summed, and its evaluating node paused for 4.5 s.
The round committed only the statistics, in 2 of 2 runs.

**Cause.** Since [evaluation fails over](round-unmasks-two-sets.md), a second node is asked after 3.3 s. It rightly refuses to take a
sample after the opt-out, and that refusal dropped the site although the first node could finish.

**Fix.** In `evaluate`, a refusal drops a site only if it comes from the node that trained. Any other counts as silence.

**Rejected.** Ignoring every error of a second node would repeat a failing job until the phase's deadline.

**Cost.** If that first node never answers, the site is dropped after 10 s as unreachable, instead of at once as opted out.

**Test.** `test_refusal_of_a_second_node_leaves_the_evaluation_to_the_first` in `tests/training/test_round_driver.py`.
