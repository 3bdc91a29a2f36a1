# Bursts and retries overdrew quotas (a remainder is open)

**Found by** earlier tests of the clients.

**Symptom.** A burst of 300 searches under a quota of 30 got 55, 41 and 72 answers, and the member then had to repay them. While a needed bank refused
a `search`, the SDK repeated it for 5 s, and the other banks charged each attempt.

**Cause.** A site's nodes exchanged their usage twice a second. The SDK retried every retryable error.

**Fix.** A node reports at once when its unreported queries reach its share of the remaining quota. The same bursts got 33, 34 and 31 answers.
The SDK raises at once if refusals alone prevent the coverage and some site has answered, as it does for a batch.

**Rejected.** Retrying only at the refusing banks: that search takes the token that has just been refilled, and the whole search is refused again.
A fixed share per node would refuse a batch of 64 under a quota of 100, and lose a dead node's share.

**Cost.** A few more messages between a site's nodes while a quota is nearly used. `search` no longer waits up to 5 s for a quota to refill.

**Open.** Batches that reach several nodes within one message's delay are all admitted. Only a round trip between the nodes before each answer could prevent that.

**Tests.** `tests/security/test_batch_quotas.py`. `test_burst_at_three_nodes_stays_within_the_quota` is an expected failure.
