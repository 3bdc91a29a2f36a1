# An emptied site counted as covered

**Found by** a review of the known limits, and reproduced by an independent test.

**How it showed.** All nodes of a site started empty while its gateway was down or empty. 80 of 80 searches got full coverage and no hit.

**Cause.** Only the site's own gateways remembered that it had run.

**Fix.** The signed rollout record lists the sites that have reported a record. An empty shard 0 closes the site before it adopts a record that lists it. A stored record without that list counts all its members.

**Options.** `members` alone would close a founding member that starts late. A list in the registry would be lost with it, and records also arrive with searches.

**Cost.** One more record per new site.

**The first seconds.** A site could acknowledge writes before a record listed it. A shard's first put now waits for that record. That alone would not suffice, because any gateway can still offer the earlier record, so an empty site takes a record that does not list it only from a coordinator. A new site therefore needs a coordinator to start. Both rules have unit tests in `tests/backup/test_witnesses.py`; the interval is too short to hit on real processes.

**Test.** `test_site_without_any_disk_is_closed_with_the_strictest_policy_until_a_restore` in `tests/backup/test_emptied_site.py`.
