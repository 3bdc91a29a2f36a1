# A shard that started a generation did not always close its site

**Found by** `test_shard_whose_databases_are_all_corrupt_is_unavailable_and_not_empty`, in one of four runs.

**Symptom.** Shard 1 had started a generation, but `closed_reason` did not name it.

**Cause**, from reading the code. A restarted leader can hold an older rollout record until its first entry commits. The loss check
returned early because a record existed. The leader then proposed the newer record behind the generation's first entry, which undid
that entry's removal of the record.

**Fix.** The check returns early only if the replica has applied an entry of its current generation. Otherwise it first confirms the log.

**Cost.** One confirmed read after the start of a generation.

**Test.** `tests/node/test_loss_detection.py`.
