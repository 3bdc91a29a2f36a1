# Scheduling scans under overload

## Problem

At five times its capacity, a node finished 6 to 31% of what it could, and most refusals came late. Three tests were expected
failures: a sixfold overload, a seventh user beside six heavy ones, and a 300 ms search beside another user's batch.

Sites and users took turns of 2 ms, and new scans went first. So equal scans shared the threads until most were late. A scan was refused
only after 8 ms of work, which alone took 40% of the thread.

## Options

`python -m benchmarks.scan_overload --seed 2` simulates one thread, scans of 100 ms on average and a timeout of 1 s. We tuned on seed 1.
Goodput is the share of the thread's time that went into answered scans. The ranges are over 1, 5, 20 and 3,000 users at up to 40 sites.

| Executor, at five times the capacity | Equal scans | Exponential | Half 2 ms, half 198 ms | Failures within 20 ms |
|---|---|---|---|---|
| c6df0b5's | 0.06 to 0.25 | 0.24 to 0.31 | 0.11 to 0.26 | 0 to 69% |
| [Time slices, with admission by estimated work](../benchmarks/alternatives/time_sliced_executor.py) | 0.00 to 0.30 | 0.13 to 0.16 | 0.03 to 0.05 | 0 to 73% |
| The same with a margin of two, work-weighted estimates, and the youngest scan refused (seed 1) | 0.67 to 0.92 | 0.58 to 0.74 | 0.58 to 0.79 | 57 to 97% |
| **Weighted fair queueing** | **0.99 to 1.00** | **0.77 to 0.81** | **0.80 to 0.96** | 82 to 100% |

At 0.6 of the capacity, the old executor failed 3 to 8% of the scans, and the new one 0 to 7%. One thread and scans of a tenth of the timeout are a hard case.

**Our first design was worse than the old one.** It predicted each scan's wait from its user's recent scans. But when nothing finishes, all
samples are lower bounds, so it admitted too much, and nothing finished. It also refused the oldest scans, whose expected remainder was longest.
Margins helped, but a stale estimate would then refuse a burst of cheap searches at an idle node.

The cause was the sharing itself: every admitted scan gets work, whether it finishes or not. With weighted fair queueing, the scan with the earliest
virtual finish time runs until it ends. A scan that is not reached costs nothing, so goodput no longer depends on the estimates. They only order
the scans, and make a refusal prompt once a backlog has lasted for a sixteenth of the timeout. The shared queue, the service levels and the shedding rule are gone.

## In a running site

Three nodes on one core each of a busy machine, with `python -m benchmarks.node_load --long --stub-megabytes 1000 --rates 250`, and 100 MB for
short searches. One run each; the capacities were about 60 and 280 exchanges/s.

| | Answered per second, c6df0b5 | Now | Median time to a refusal, ms, c6df0b5 | Now |
|---|---|---|---|---|
| Short, 1,500/s | 180 | 269 | 230 | 5.5 |
| Long, 250/s | 64 | 58 | 422 | 4.3 |

For long searches, goodput did not improve here, probably because this stub cannot be suspended, so the old executor ran it to its end too.
But 42 searches per second had ended as `incomplete` at their deadline, and now 2 do.

## Costs

- Within one user's queue, a cheap scan no longer overtakes at once. Each earlier scan first gets a turn of up to 250 ms.
- A scan above 250 ms needs several turns, and can be refused between them. That is the loss with exponential times.
- A long search may start until four times its expected time before its deadline, so under overload the answered ones are slower: a median of 517 ms against 208 above.
  The gateway's admission, which reads the queueing delay, removes that queue.
- About one refusal in seven still comes late, since later arrivals can take a waiting scan's share.

## Stages and threads

A node plans each search from its current `NodeSnapshot`: the record, the policy, the indexes and each replica's live rows. Plans are
cached on the snapshot, and every applied entry or index change replaces it. Leases are checked on every search.

A node learns the time of its scans by k and query length. A short search takes the first stage that fits, and restarts in a later one if it exceeds the limit.

| Stage | Takes | Limit |
|---|---|---|
| Event loop, for up to half of its time | Scans expected to take under 1 ms, and 0.2 ms per query, without identifiers or documents | 2 ms |
| Short threads, one per core up to 16 | The others. Those without identifiers or documents run in native threads, which never take the GIL and share a batch by queries. The rest have at most four. | Three times the expected time; at least 50 ms per query, or 12 ms for a single query while two threads are idle |
| Long threads, half as many and at most four | Slower scans, divided by shards among up to four idle threads | Twice the timeout |

Exact searches have half as many threads as short ones. Phrases and `group_by` have two of their own per class, and [reads by row](search-path.md#documents) two, because each thread delays the event loop at the GIL.
