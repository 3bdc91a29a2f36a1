# A damaged `site-id` file closes an intact site (open)

**Found by** an independent test of the libraries.

**Symptom.** After one flipped bit in a gateway's `site-id` and its restart, the site closed with "shard 0 lost every copy".

**Cause.** The file has no checksum, and any other id counts as proof of a loss.

**Fix.** None was tried, for lack of time.

**Expected failure.** `test_damaged_site_id_at_a_gateway_does_not_close_the_site` in `tests/known_issues/test_recovery.py`.
