# A plan that was installed twice admitted an earlier disk

**Found by** an independent test of the operator's tools.

**How it showed.** A site was restored twice with one plan. A disk from between the restores returned, and another bank found 61 deleted ids.

**Cause.** The plan fixes the generation, so both histories had the same one.

**Fix.** `install` refuses a plan on a node that has run under it. If all those disks are gone, the gateways' positions reveal that the shard has lost entries, and it starts a further generation.

**Options.** A generation chosen at the first start after each installation would also reset the restored policy.

**Cost.** A second restore needs a second plan.

**Test.** `test_plan_is_refused_once_its_node_has_run` in `tests/backup/test_restore_limits.py`.
