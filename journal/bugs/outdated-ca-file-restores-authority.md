# An outdated `ca.pem` restores a removed authority

**Found by** an independent test of the [fix for restored trust](provisioning-restores-removed-trust.md), which caused
it.

**Symptom.** After `rotate-ca finish`, `ca.pem` was overwritten with its copy from after `start`. `provision revoke` then
wrote both authorities into every `entry.toml`, including the private one and those of the kits.

**Cause.** `load_entry` took the authorities from `ca.pem`, which is a public file like `entry.toml`.

**Fix.** Every step takes them from the private entry, and provisioning rewrites `ca.pem`. The first fix changed only `load_entry`;
an independent test of the operator's tools showed the same fault in `provision site`. A directory of an earlier release has none, so a kit's copy counts there.

**Cost:** none. **Test:** `tests/cluster/test_outdated_authorities.py`.
