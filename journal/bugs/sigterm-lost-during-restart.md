# A node that was restarting itself ignored SIGTERM

**Found by** a tester, by reading the code.

**Symptom.** A node that got SIGTERM between its decision to restart for a move and its `execv` kept running. systemd would kill it after 30 s, as in a crash.

**Cause.** The signal and the restart set the same event. A SIGHUP just after the `execv` had the opposite fault: it ended the process, which had no handler yet.

**Fix.** The two have separate events, and the signal wins. SIGHUP is ignored across the `execv`; the new process reads its files anyway.

**Left.** The restart runs whichever release is installed, as does any restart after a crash.

**Test.** `test_sigterm_ends_a_node_that_a_move_restarts` in `tests/placement/test_planned_restarts.py`.
