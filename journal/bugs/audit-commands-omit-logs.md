# Audit commands omitted logs, and exited with 0

**Found by** testers of the manual and of the operator's tools.

| Symptom | Cause | Fix |
|---|---|---|
| `export` with one URL printed nothing of the other gateways | It asked only the given URLs | Nodes know the processes that list their [copies](../audit-copies.md). A page names those gateways and its own, and `export` reports the unread ones. |
| After a change of `audit.directory`, queries omitted all earlier records | The process began a new chain, and the manual moved no files | The data directory records each audit directory. Queries report a former one that still holds a log, and the manual moves the files. |
| `archive` omitted the last file of a stopped node, whose disk was then wiped | Only a file with a successor was final | It also copies the last file if no process holds the log's lock, without an interrupted write that the next start would detach |
| All three commands skipped a log behind a symbolic link, or in an unreadable directory | `Path.rglob` follows no link, and ignores errors | They follow links, read each log once, and report a dangling link or an unreadable directory |

The first fix stopped naming a gateway once its copies were served, although those lack its archived files, as a tester found. A silent process whose copies do not start at block 0 is now named
until they are deleted. A node cannot tell a retired process from a stopped one, so that also follows the removal of a node.

**Rejected.** Reading other gateways' records from their copies, which lack the archived files. Moving a log at the start, which could take hours, or refusing to start, which would stop a process that
was moved under 0.2.0. Marking the last file as archived: a writer whose directory was replaced holds no lock on it, and retention would delete its later blocks.

**Also fixed.** With `record_query_text`, a watch's record lacked its names and identifiers. A purpose of only invisible letters or marks, such as U+3164, counted as stated.
The record of a case deletion lacked its `except_ids`.

**Left.** A tied request that its partner cancels before it runs has no record. It discloses nothing, and the partner's record names the same query. One more record per search would read as a refusal.

**Cost.** A script that exports through one of several gateways now gets exit code 1. Gateways of 0.2.0 are not named.

**Test.** `tests/audit/test_command_errors.py`, and `test_export_names_the_gateways_that_it_has_not_read` in `tests/audit/test_site_queries.py`.
