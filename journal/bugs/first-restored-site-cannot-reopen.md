# The first restored site cannot reopen after a loss of the registry

**Found by** an independent test of recovery.

**Symptom.** The first of three restored sites got 503 for its reopening until a second was up. The message asked for a coordinator, which was running.

**Cause.** Reopening waits for a rollout record that names the restore, and a coordinator leads only with a majority of sites.

**Fix.** The message names the majority, and says to restore or start the other sites. The wait stays: it
[keeps former hosts from serving](earlier-site-serves-after-restore.md), and a search needs at least half of the sites in any case.

**Test.** `test_first_restored_site_reopens_or_names_the_missing_majority` in
`tests/backup/test_reopening.py`.
