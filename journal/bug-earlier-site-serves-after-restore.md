# Open: after a restore at new addresses, the former hosts answer other banks

**Found by** an independent test of the operator's tools.

**How it shows.** A site is restored from nothing on new hosts and reopened. The former hosts start again. A bank that still has the
former consortium file finds documents that were since deleted or made private, even if it was blocked. No status shows a problem.

**Cause.** Generations are compared only among a site's nodes. The former hosts agree with each other, and the restored nodes do not know their addresses.

**Options, none implemented for lack of time.**

- Revoking the former certificates takes effect at another bank only with the new consortium file, which also ends the bug.
- Announcing the restore to the former addresses leaves an interval after their start, and fails across a partition.
- The coordinator could sign each site's last restore into the rollout record, and gateways refuse replies of an earlier one.
  Reopening would have to wait for that record. This changes the record, the search reply and the registry.

**Test.** `test_previous_host_serves_no_other_site_after_a_restore_at_a_new_address` in `tests/backup/test_outdated_state.py`, an expected failure.
