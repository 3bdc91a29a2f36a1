# Provisioning again overwrote the CA key, dropped revocations and revived removed tokens

**Found by.** Two independent tests of the operator's tools.

**Symptom.** With `ca.pem` moved away, `provision site` overwrote the CA key. With `entry.toml` moved away, it removed all
revocations from the kits. A new gateway's kit accepted the bootstrap tokens that the bank had removed from its other gateways.
Each run exited with 0.

**Cause.** The absence of a file that is meant to be handed out was taken for a first run. Revocations existed only in the entry,
and the removal of a token only in the kits.

**Fix.** The entry has a copy in `private/issued/`, written before the first certificate. Absent public files are restored from it
or from a kit, and revocations are the union of all copies, so an outdated entry undoes none. A key is never overwritten. If the
entry, the signing key or `tokens.toml` is lost, the command refuses and names the file. A new kit gets the tokens that all
existing kits accept, or only the admin's if every gateway's kit was deleted.

**Rejected.** Only refusing: the documented backup of `private/` would then not have been enough to provision again.

**Cost.** After deleting the only gateway's kit, other bootstrap tokens must be copied in from `tokens.toml`. The admin's token
returns even if it had been removed, since nothing records that.

**Test.** The four tests after `test_repeated_provisioning_keeps_keys_and_refuses_changes` in
`tests/cluster/test_provisioning.py`.
