# Hedges turned a pause beside a dead node into misses (partly open)

**Found by** the [400M series](../the-400m-tail.md#hard-cases): at 3,000 queries/s, sites with a dead node missed 0.26% of the searches, in two episodes.

**Causes.** 460 of the 466 failed searches came from the two busiest banks. At the worst moment a search made 3.8 attempts at the site.

1. Scan threads are shared equally among banks, so a backlog falls on the busiest. Its hedges were charged to the same share, and its first attempts waited until they were refused.
2. Two slow replies postpone a site's hedges, but a site whose set is stalled sends no replies. So every request was hedged twice. In the simulation, 100 ms held 446 hedges for 182 requests, and the event loops refused them.

**Fix.** Each bank's hedges and backups have a separate share of the threads, with a weight of 1/64. A site hedge is marked by a tie without a partner, which release 0.2.0 ignores.
And a request whose hedge is late too counts as two slow replies, until the route answers. That extends the existing rule, at both levels.

## Simulation

`python -m benchmarks.simulation --duration 12`, with 32 seeds per cell. `killed_site_count=12` kills one node at each of the twelve largest sites. Cells are p99 in ms, and misses.

| Dead nodes, 3,000 queries/s | Seeds 21 to 52 | Seeds 101 to 132, unused until then |
|---|---|---|
| Before | 284, 0.01% | 492, 0.06% |
| Only the weight | 310, 0.02% | |
| Only late hedges, at gateways | 233, 0.00% | |
| Both | 213, 0.00% | 234, 0.00% |

Without dead nodes, seeds 101 to 132 gave 167 and 166 ms, and 101 with both at 300 queries/s.

**Wrong guess:** on seeds 1 to 8 the weight alone took p99 from 382 to 226 ms, and we took it for the fix. A few pauses decide such a figure; 32 other seeds showed no gain, and led to the second cause.

| Also tried, on five to eight seeds | Result |
|---|---|
| No fair queueing | No miss, but one bank's flood would delay all others |
| A scan may wait for 70% of its timeout | A quarter of the misses remained, and an overloaded site would delay every bank that long |
| Hedges run only on an idle node | As good as the weight, but a flood would starve all hedges |
| A second copy of a queued batch goes last | 415 ms instead of 382 |
| One site hedge instead of two; a smaller budget | 373 and 381 ms, where both fixes gave 320 |
| No site hedges | No miss, but p99 is never below 265 ms |

**On real processes, no gain was shown.** On an idle 32-core machine, `benchmarks.site_collapse --sites 10 --banks 6 --node-cores 1 --competitors 5 --documents 5000 --rates 900 --kill-node` missed 23% and 31% before
(a third run timed out), and 23%, 15% and 32% after. That load exceeds what the two nodes can serve, and both are paused together, so it does not test these rules.
With `--competitors 3 --rates 600`, on a machine with a load average of 50 to 125, p99 was 868, 320 and 940 ms before, and 285, 2,772 and 618 after, with 0 to 0.5% misses in both.

**Open.** The series was not repeated. A site hedge still repeats the scans of all sets, now in their spare time. And the last node of a set refuses a scan that would wait for a quarter of its timeout, although
no replica can take it: `test_last_node_of_a_set_serves_a_backlog_that_fits_in_the_timeout` in `tests/search/test_overload.py` is the expected failure.

**Tests.** `test_hedges_do_not_delay_the_first_attempts_of_their_site` in `tests/search/test_scan_pool.py`, and `test_late_hedge_postpones_the_hedges_of_later_requests_until_a_reply` in `tests/search/test_hedging.py`.
