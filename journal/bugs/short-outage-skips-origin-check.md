# One failed download made the gate skip `origin_identifier`

**Found by** a tester. 51396a0 has it too.

**Symptom.** A coordinator with an empty disk had its connections reset for 2 s as a round began. In 3 of 4 rounds it released a model that the check rejects.

**Cause.** Any failed download counted as weights that a restore had lost. The automatic rollback from a lost version chose its target in the same way.

**Fix.** Weights are lost if every source says that it lacks them. While a source is silent, the download is repeated for 10 s. They are then lost if a majority of
sites lacks them, because a majority stored them; otherwise the round fails. The rollback waits likewise. The script now skips the check in 0 of 4 rounds.

**Cost.** Once a restore has lost the origin, each round starts 10 s later while any node or coordinator is down.

**Tests.** `test_round_omits_the_origin_only_if_a_majority_lacks_it` and `test_outage_does_not_change_the_target_of_the_rollback_from_a_lost_version`
in `tests/coordinator/test_restores.py`.
