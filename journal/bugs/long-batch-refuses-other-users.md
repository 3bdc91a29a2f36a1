# A batch of long phrase searches failed another user's searches (partly open)

**Found by** a developer, who measured the effect of [reading beyond the limit](read-limit.md) on a second user.

**Symptom.** During a batch of 8 phrase searches with `timeout_ms=15000`, 51 of another user's 96 phrase searches got 503, most after 20 ms.

**Cause.** A user's first scan enters the site's shared queue, and so did those that arrived while it ran. They became overdue by waiting for their own
batch, and an overdue scan in that queue refuses all later long scans.

**Fix.** The executor counts each user's queued and running scans. The overdue scans of a single user refuse no user with fewer scans.

| Option | Finished scans in the overload test with 10 users, which requires 60 |
|---|---|
| Ignore every user with more scans | 57 |
| Ignore every user with twice as many | 57 |
| Ignore such a user only if nobody else is overdue | Passes |

**Result.** 1 of 102 searches failed, by timeout. With running scans also deciding the queue, 0 of 108 did. Each is one run.

**Test.** `test_overdue_jobs_of_one_users_batch_refuse_no_other_user` in `tests/search/test_executor.py`.

**Expected failure.** `test_batch_leaves_half_of_the_capacity_to_another_user` in `tests/search/test_overload.py`. The batch has its own queue and a
scan in the shared one, so another user can get as little as a quarter of one thread.

[A later fix](long-scans-refuse-other-users.md) made those tests pass.
