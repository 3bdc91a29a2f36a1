# An outdated `ca.pem` restores a removed authority (open)

**Found by** an independent test of the [fix for restored trust](bug-provisioning-restores-removed-trust.md), which caused
it.

**Symptom.** After `rotate-ca finish`, `ca.pem` was overwritten with its copy from after `start`. `provision revoke` then
wrote both authorities into every `entry.toml`, including the private one and those of the kits.

**Cause.** `load_entry` takes the authorities from `ca.pem`, which is a public file like `entry.toml`.

**Fix.** None was tried, for lack of time. It could take them from the private entry, or refuse a difference.

**Expected failure.** `test_outdated_ca_file_restores_no_removed_authority` in `tests/known_issues/test_authorities.py`.
