# A restore from nothing dropped the restrictions of a site that had closed

**Found by** an independent test of the operator's tools.

**Symptom.** Nodes started on empty disks, and the site closed. After `cluster restore` and a reopening, a block and the training
restrictions from after the backup were gone, although the gateway had kept them.

**Cause.** The restored site ignored every copy of a closed policy, because it might hold the settings that a loss turns off.

**Fix.** The policy says whether it holds those settings (`is_reset`), and only such a copy is ignored. Accepting every copy would turn
off search and training after each restore of a site whose gateways were emptied too.

**Cost.** One field.

**Test.** `test_restore_from_nothing_keeps_the_restrictions_of_a_site_that_had_closed` in `tests/backup/test_emptied_site.py`.
