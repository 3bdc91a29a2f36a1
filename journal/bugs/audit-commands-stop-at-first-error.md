# `audit verify` and `audit archive` stop at the first log with an error

**Found by** a tester, from reading the code. The tests below reproduce it.

**Symptom.** With two damaged logs under `PATH`, `audit verify` names only the first, and prints no head. If the archive holds a different copy of a file of the first log,
`audit archive` copies nothing of the second. Both exit with 1.

**Cause.** `verify_logs` and `archive_logs` process the logs in one comprehension, which the first exception ends.

**Open.** No fix was tried. The report's other part, a lost oldest file that hid a changed block of the same log after a restart, no longer reproduces.

**Proposed fix.** Collect one error per log, as `audit export` does. Print the other logs' results and all errors, then exit with 1.

**Expected failures.** `tests/known_issues/test_audit_commands.py`.
