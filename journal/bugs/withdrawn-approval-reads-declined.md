# A withdrawn approval read as declined

**Found by** an independent test of the console in Chromium. Nothing showed that its content may have left.

**Cause.** The stored request kept only its last state.

**Fix.** A request has `withdrawn`, which the console and the command line show. A new state was rejected, because programs expect `declined`.

**Cost.** One more stored field. Earlier withdrawals may lack it.

**Test:** `test_access_request_releases_only_the_selected_content` in `tests/console/test_console.py`.
