# One site's bad signature blocked every takeover

**Found by** the independent test of the operator's tools.

**Symptom.** After one of three sites was restored from a backup of another consortium, no coordinator could lead.

**Cause.** The takeover verified the reports after it had collected them, and failed at the first bad signature.

**Fix.** `Witnesses.read_site` verifies each report, so that such a site counts like an unreachable one.

**Cost.** None. Each manifest is still verified once for all sites.

**Test.** `test_one_site_with_a_bad_signature_does_not_block_the_takeover` in `tests/coordinator/test_recovery.py`.
