# Provisioning restored a removed token, certificate or authority

**Found by.** An independent test of the changes to access control and the audit log.

**Symptom.** A moved gateway accepted a removed token while a retired gateway's kit remained. `assemble` published an outdated
`entry.toml` without a revocation. An absent `ca.pem` was restored with a removed authority.

**Cause.** Each step trusted a copy that no longer receives changes.

**Fix.** A new gateway gets only the admin's token unless a described gateway has a kit. `assemble` and `install` take the
revocations from all copies of the entry, and the authorities from `ca.pem`. That file is restored from the private entry, then
a kit's, and last the public one.

**Rejected.** Ignoring retired kits altogether: a token that was removed only from such a kit would return.

**Cost.** Replacing all gateways in one step gives their kits only the admin's token.

**Test.** `test_retired_gateway_kit_restores_no_token` and the two tests after it in `tests/cluster/test_provisioning.py`.
