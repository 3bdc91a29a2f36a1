# Provisioning commands refused their input after changing files

**Found by** a tester of the operator's tools.

**Symptom.** With new addresses for two nodes, `provision replace` deleted a key and then failed.

**Cause.** Each kit was checked only when it was written. Likewise, `provision site` and `operator` created kits before a refusal, and `assemble` replaced the
consortium file before it found an entry outdated.

**Fix.** Each of them runs these checks first. Rehearsing the command on a copy of the directory was rejected, because it copies private keys.

**Cost.** Addresses must be changed one at a time, as the refusal says.

**Test.** `tests/cluster/test_provisioning_refusals.py`.
