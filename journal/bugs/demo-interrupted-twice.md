# A second SIGTERM left the demo's processes running

**Found by** an independent test of the clients: two signals 30 ms apart left 17 processes and the directory.

**Cause.** The clean-up ignored only SIGINT. **Fix.** It ignores SIGTERM and SIGHUP too.

**Cost:** none. **Test:** `test_interrupted_demo_leaves_nothing_behind` in `tests/cli/test_demo.py`.
