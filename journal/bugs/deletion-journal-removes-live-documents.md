# The gateways' deletion journal removed live and backed-up documents

**Found by** an independent test of commit 0325c37, in six ways.

**Cause.** Gateways repeated lost deletes without the puts that had followed them, and across unrelated histories.

**Fix.** The journal, its log command and `--undo-deletes` were removed. No release had them.
[restore-revives-deletes.md](restore-revives-deletes.md) has the symptoms and the options.

**Cost.** The administrator must repeat lost deletes before reopening the site.

**Test.** `tests/backup/test_restore_order.py`.
