# `provision install` accepted an outdated consortium file

**Found by** an independent test of the operator's tools, by reading. An earlier file replaced the kits' copies, so the next reload trusted a
removed bank or a revoked certificate again.

**Cause.** The command compared only the organisation's own entry.

**Fix.** It refuses a lower `revision`, a missing revocation, and the authorities of an earlier rotation step. An independent test of the first
fix found the last case. Another found that a restarted rotation and a damaged certificate were refused, so authorities are now ordered by their dates.
Raising the revision for every changed entry would be simpler, but each revocation at any bank would then stop a coordinator that has not reloaded from leading.

**Cost.** Going back to earlier settings needs a new `assemble`.

**Test:** `test_outdated_consortium_file_is_not_installed` in `tests/cluster/test_provisioning.py`.
