# Filtered searches queued ahead of admission

Found by the independent tests of the core and of overload.

**Symptom.** With 100 clients that repeat batches of 64 filtered searches, 6 of 84,608 searches were answered and none got 429.

**Cause.** Each took a lock that passed one search per turn of the event loop, before admission and without a deadline.
The listener also accepted one connection per turn, and one user could hold the whole concurrency limit.

**Fix.** Admission comes first, by a class that needs no parsing. Only large requests take the lock, for at most a quarter of their timeout.
A user below an equal share is admitted beyond the limit. The listener accepts 16 connections per turn.

**Result.** The two reproductions and their controls pass. Two sustained runs answered 42,658 and 34,933 searches; 39,839 and 32,229 got 429,
and 5,055 and 12,070 still got 503.

**Cost and limits.** Partly fixed. A burst of 16,000 searches at `timeout_ms=300` ended after 0.49 to 1.22 s (before: up to 1.7 s; without a filter: 0.56 s).
The probable cause is that the event loop decodes, audits and refuses each one. Several users together can exceed the limit.

**Test.** `tests/search/test_overload.py`, `test_waiting_connections_are_accepted_in_one_turn`.

**Expected failure.** `test_burst_is_answered_or_refused_within_its_timeout` in `tests/known_issues/test_http.py`.
