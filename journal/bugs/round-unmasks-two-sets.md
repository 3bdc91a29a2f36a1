# One round unmasked the sums of four banks and of three

**Found by** an independent test of [repeated attempts](node-restart-fails-round.md), which had caused it.

**Symptom.** Two training nodes were killed in `evaluate`, and one returned. A member then held two candidates, with 437 and 300 counted
documents. Their difference gave it the absent bank's sample size and frequent words, although no manifest named that bank.

**Cause.** Another attempt could follow an unmasking, with other contributors. The design had considered only what the coordinator learns, not that members download each candidate.

**Fix.** No attempt follows once either sum has passed `unmask`. A failed `unmask` leaves fewer shares than the threshold, so an attempt may still follow that.
A round of three banks still survives a node's loss in `evaluate`: that step needs no secrets, so another node, or the restarted one, takes a new sample and evaluates the same candidate.

**Rejected.** Requiring the same contributors in later attempts: a bank's writes in between would show in the difference.

**Cost.** A field in `EvaluateStep`. To prepare its sample, the replacing node runs the train job, but not a pretrained model's training. A round whose
evaluation fails twice at too many sites now fails without further attempts.

**Tests.** `test_round_unmasks_the_sums_of_one_set_of_sites` and `test_failed_evaluation_starts_no_further_attempt` in `tests/training/test_round_driver.py`.
