# The first restored site cannot reopen after a loss of the registry

**Found by** an independent test of recovery.

**Symptom.** The first of three restored sites got 503 for its reopening until a second was up. The message asked for a coordinator, which was running.

**Cause.** Reopening waits for a rollout record that names the restore, and a coordinator leads only with a majority of sites.

**Still open.** The wait [keeps former hosts from serving](bug-earlier-site-serves-after-restore.md). The manual now names the majority; the message does not.

**Expected failure.** `test_first_restored_site_reopens_or_names_the_missing_majority` in
`tests/known_issues/test_recovery.py`.
