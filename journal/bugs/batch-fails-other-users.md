# A batch failed another user's searches, and most of its own

**Found by** an independent test of the clients. Beside one user's batches of 64 phrases, 15 to 28% of another user's searches got 503.
At an idle site, `search-batch` failed 51 of 64 searches.

**Cause.** A node had one queue per site. Since [a burst no longer sheds itself](idle-site-refuses-next-batch.md), its overdue scans
made the node refuse only later arrivals. A request's searches also share one timeout, and the SDK repeated them only if all had failed.

**Fix.** Long and exact batches carry the user's pseudonym. A user's first scan enters the site's shared queue, further ones a queue of
that user, and the queues take turns. The SDK repeats failed searches in requests of half as many as were completed, until three
consecutive requests complete none.

Simulated answers of a possible 100, at three times the capacity:

| Queues | 1 user | 2 | 5 | 10 | 300 |
|---|---|---|---|---|---|
| One per site (before) | 81 | 81 | 81 | 81 | 81 |
| One per user | 81 | 73 | 64 | 34 | 34 |
| Shared for a user's first scan (chosen) | 72 | 71 | 66 | 81 | 81 |
| The same, with priority for overdue scans | 12 | 12 | 73 | 73 | 12 |

None of them answered more than 16 at six times the capacity.

**Result.** In one run each: 29 of 29 for the other user, 512 of 512 for the batches, and 64 of 64 for the command.

**Cost.** The table's loss with few users. In an outage, a batch takes up to three times as long to fail. Repetitions count against quotas.

**Test.** `test_batch_above_the_capacity_does_not_fail_another_user`, `test_overload_by_several_users_leaves_most_of_the_capacity` and
`test_failed_searches_of_a_batch_are_repeated_in_smaller_requests`.
