# A short memory shortage stopped a site's phrase searches

**Found by** a tester, who capped the nodes' address space for 10 s. Every later phrase search timed out.

**Cause.** `ScanExecutor` counted a thread as started although its start had failed, and some executors have only two.

**Fix.** A failed start is logged, and repeated every 0.5 s while jobs wait.

**Test.** `test_jobs_run_after_a_thread_could_not_be_started` in `tests/search/test_executor.py`.
