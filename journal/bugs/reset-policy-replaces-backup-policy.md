# A restored and reopened site kept refusing all banks

**Found by** an independent test of the fixes to restores.

**Symptom.** A site lost all disks, and its administrator set a quota and then restored from nothing. Search by others and training stayed off.

**Cause.** Any change cleared `is_reset`, so the gateway's copy offered the four reset settings as chosen restrictions.

**Fix.** The policy names the settings that a loss has turned off and nobody has chosen since. They do not restrict a backup's policy.
Keeping `is_reset` until the reopening was rejected: the next loss would drop the blocks that were set at the closed site.

**Cost.** One field.

**Test.** `test_changed_reset_policy_adds_only_its_chosen_restrictions_to_a_backup` in `tests/backup/test_policy_copies.py`.
