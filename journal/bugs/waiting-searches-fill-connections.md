# One user's waiting searches filled a gateway's connections

**Found by** a tester. With 4,096 searches that waited for a `min_version`, every further connection was reset, also an admin's.

**Cause.** Admission allowed as many searches as the process has connections, and a connection with a running request is never evicted.

**Fix.** A process admits 1,536 short and 1,536 long searches, so one user leaves 768 connections. It answers about 1,200 searches per second, so the limit binds only for those that wait over a second.
Other users are still admitted up to an equal share. A further limit on each user's requests was rejected as one more control.

**Test.** `test_searches_of_one_user_cannot_hold_all_connections` in `tests/search/test_overload.py`.
