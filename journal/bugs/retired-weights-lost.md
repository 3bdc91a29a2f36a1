# Restores lost the weights of retired versions

**Found by** the independent test of the operator's tools.

**Symptom.** After the coordinator lost its disk and three sites were restored one at a time, version 2 could not be downloaded.

**Cause.** A node asks only its peers and the coordinators, and a coordinator served only its local files. It fetched
retired weights only for a user's download, so every lost copy stayed lost.

**Fix.** The leader refills and verifies its own archive, and fetches a committed version from the sites when a node asks for
it. Files are retried in the order of their last attempt, so that weights that exist nowhere do not block the others.

**Rejected.** Downloads between sites: nodes accept no calls from other banks' nodes. Retired weights in every backup:
17 MB per round, for ever.

**Cost.** A new leader downloads all versions in the background. Status does not show a refill that is in progress.

**Test.** `test_site_refills_its_archive_from_another_site` in `tests/process/test_damaged_weights.py`.
