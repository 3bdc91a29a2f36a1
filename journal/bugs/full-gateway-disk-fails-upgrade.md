# An upgraded gateway with a full disk exited at its start

**Found by** an independent test of the operator's tools.

**Cause.** Its constructor added the checksum to the earlier release's `site-id`, and did not handle a failed write.

**Fix.** It uses the id, and adds the checksum at a later start. There is no cost.

**Test.** `test_file_of_an_earlier_release_is_used_although_the_disk_is_full` in `tests/backup/test_site_id_file.py`.
