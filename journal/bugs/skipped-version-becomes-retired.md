# After a lost registry, a version that was never active was `retired`

**Found by** a tester. `wait_for_version` then reported its activation, and a full recovery could prefer its weights.

**Cause.** Only the registry knew which versions were skipped.

**Fix.** The signed rollout record, which every site stores, lists the last 256 skipped versions. A full recovery tries them after the formerly active ones. Release 0.2.0 ignores the field.

**Rejected.** A manifest is signed before its fate is known. An unbounded list would grow in every heartbeat.

**Limit.** Older skipped versions still become `retired` with the registry's loss.

**Test.** `test_skipped_version_stays_skipped_after_the_registry_is_lost` in `tests/coordinator/test_coordinator.py`.
