# A cutover stopped a bank whose only gateway was full

**Found by** the independent test of the index and model versions.

**Symptom.** The next version became active at once, and that bank's searches got 503.

**Cause.** A regression of `full-disk-blocks-versions.md`: readiness ignored every gateway with a disk failure.

**Fix.** It is ignored only if another gateway of the site has loaded the model. Otherwise it is a blocker, with its cause.

**Cost.** Such a bank delays the cutover like any late one, and refuses searches if the others proceed after `rollout_timeout_s`.

**Tests.** `test_cutover_waits_while_the_only_gateway_cannot_store_the_model` in `tests/process/test_rollout_recovery.py`, and
`test_gateway_that_cannot_store_the_model_blocks_unless_another_has_loaded_it` in `tests/rollout/test_readiness.py`.
