# Long searches refused other users' searches (partly open)

**Found by** testers: [six users](extra-reads-refuse-other-users.md) gave a seventh 429, and [a batch](long-batch-refuses-other-users.md) gave another user 503.

**Causes.** At the gateway, an equal share of the lowered limit was below one search. At the node, a new user's scan was assumed to be as long as the recent ones, so it was refused behind them,
and its real time was never learned. An equal share of one thread is also too little for a scan of half its timeout.

**Fix.** A user without a search is admitted beyond the limit, unless eight searches of the present 250 ms are still running. So thousands of users still cannot bypass it.
A node postpones a user's turns by that user's queued and unfinished work, up to 2 s, and only as far as their timeout allows. A constant offset leaves the long-term shares equal.

**On real processes,** two cores, 15 s, one run each: six users kept two phrase searches of 0.4 to 0.6 s running each. A seventh got 4 of 144 searches answered before, and 126 of 126 after, at a median of 14 ms.

Simulated on one thread, beside scans of 1 s. Cells are the answers in 20 trials with the default timeout, before and after.

| The scan takes | Beside one user's 8 | Beside another bank's user's 8 | Beside six users' 12 |
|---|---|---|---|
| 60 to 100 ms | 0, 20 | 16, 20 | 2, 20 |
| 300 ms | 0, 20 | 16, 20 | 0, 15 |
| 600 ms | 0, 20 | 0, 20 | 0, 13 |

| Rejected | Why |
|---|---|
| An offset whatever the timeout | Under an overload with default timeouts, up to 6% less goodput, and the sites' shares became 65 to 35 |
| A lower guess for a new user's scan | One site got 96% of the thread |

**A cheap scan behind its own user's long ones** waits for 70 to 110 ms since those are probed for 4 ms each. One that needs more than the probe still waits for one turn of each, 4.4 s behind twenty. That cost falls on the same user.

**Open.** While several users' long scans have not yet shown their length, a scan that needs far more than an equal share can fail: `test_long_scan_is_answered_beside_the_long_scans_of_six_users`.

**Tests.** `test_long_searches_of_six_users_do_not_refuse_a_seventh` and `test_scan_is_answered_beside_other_users_long_ones`, all in `tests/search/test_overload.py`.
