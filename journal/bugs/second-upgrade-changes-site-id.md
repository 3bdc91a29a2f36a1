# A site closed after an upgrade, a downgrade and another upgrade

**Found by** a tester of the operator's tools.

**Symptom.** With 315b27b, the second upgrade closed the site with "shard 0 lost every copy", in 2 of 2 runs.

**Cause.** The gateways kept the site id of the first upgrade. The downgrade's backup had none, so shard 0 drew another.

**Fix.** Another id is no loss if shard 0 has a record, a log of generation 0 and a restore time, which only an earlier release's restore leaves. Adopting the
gateway's id was rejected, because a node may draw one first.

**Test.** `test_other_site_id_is_no_loss_after_a_downgrade` in `tests/node/test_loss_detection.py`.
