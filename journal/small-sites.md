# What small sites cost, and why they saturate one machine

`distant` with 1M documents had a p99 of 454 to 749 ms at 1,000 queries/s, and 40 sites needed about 70 ms of CPU per query. We expected idle work, single writes and a migration's fixed costs to be the cause.
**That guess was mostly wrong.** The exchanges take most of the CPU, and hedges and one moment of the migration made the tail.

## Where the time goes

An otherwise idle 32-core AMD EPYC virtual machine, CPython 3.11, 1M documents, one round, the tuning seed, both stall models and a migration. One run each, with traces of a tenth or a fifth of the searches.
A sampler read each process's CPU time and run-queue wait every second.

| | `distant`, c35c0dfc | With an interval of 20 ms | After the changes to hedges, batches and the backfill | Also with spread loads | `machine`, c35c0dfc | `machine`, 4d73f0ac |
|---|---|---|---|---|---|---|
| Queries/s | 1,000 | 1,000 | 1,000 | 1,000 | 300 | 300 |
| p50 / p99, ms | 84 / 817 | 62 / 471 | 49 / 159 | 47 / 143 | 354 / - | - |
| While the sites embed | 323 / 1,391 | 119 / 1,087 | 70 / 261 | 70 / 215 | - | - |
| Misses | 110 | 23 | 0 | 0 | 6,941 | 28,372 |
| Searches hedged by clients | 9.0% | 8.5% | 0.2% | 0.1% | 2.8% | 0.3% |
| Cores: nodes' loops, their threads | 8.4, 8.3 | 7.9, 7.2 | 8.2, 5.3 | 8.5, 5.1 | 11.9, 8.5 | 13.3, 6.4 |
| Gateways, workers | 4.3, 2.5 | 4.0, 3.1 | 3.8, 3.4 | 4.0, 4.0 | 3.5, 3.3 | 4.4, 3.4 |
| Relays and load processes | 2.0 | 1.7 | 2.0 | 2.0 | 0.2 | 0.3 |
| Idle, stolen | 4.6, 0.7 | 6.8, 0.1 | 7.8, 0.1 | 6.9, 0.1 | 1.5, 3.1 | 0.6, 6.0 |

**`distant`.** Without a migration, c35c0dfc still had a p99 of 336 ms. Its mean load was 26 cores, so every burst saturated the machine. Then every client was late and spent its saved hedges, which prolonged the burst:
82% of the slowest searches waited mostly outside the gateway's `took_ms`. The worst seconds were those after the round's commit.

**`machine`.** Its 43 gateways get too few queries to batch, so 300 queries/s are nearly 12,000 exchanges per second. With 160 processes on 32 cores each runs with cold caches, and a query took 84 and 83 ms of CPU.
Both runs saturated the machine, and its host withheld cores. **The newer commit missed four times as many searches.** Its host withheld twice as much, but [later runs](one-machine-comparison.md#6b2f8cc8-against-release-020) without stolen time also found it worse on a saturated machine.

| Part of `machine` at 300 queries/s | Measured on four cores with a few sites | Extrapolated, cores |
|---|---|---|
| Idle work | A node 9 ms/s and about 30 wake-ups per second; a gateway 3 ms/s and 10 | 1.3 |
| 33 writes per second | 8 ms each, on three nodes and two gateways | 0.3 |
| Workers, at idle priority | A round 3 to 9 s per site; start-up, embedding and build 2 s per node | 3.3, measured |
| Exchanges, with their scans and audit records | The rest | About 22 |

**The limit.** A warm node needs about 0.45 ms for an exchange, and a gateway 0.2. That is 26 ms per query for 40 sites, a third of what the saturated machine needs. Removing all idle work and all writes would save 6%.

## Changes

| Change | Gain by itself | Cost |
|---|---|---|
| Small log writes use the audit log's native thread | Per put on three nodes: the threads' CPU time 1.29, 1.11, 1.18 ms to 0.51, 0.49, 0.49; wake-ups 41 to 28. The loops' time and an idle site's latency are unchanged. | One idle thread per replica, and a second write path. A test compares the two paths' files. |
| A node loads the building model after a random delay of up to 2 s, and hashes it once less. Segment builds no longer hash it. | Three sites on four cores at 150 queries/s, p99 of the worst second: 156, 220, 410, 477 ms to 144, 114 | A rollout under load takes up to 2 s longer |
| A node paces its gateways' downloads of the building model | **None:** 214, 169 ms without it and 220, 410 with it. Together with the previous row, `distant`'s worst second fell from 474 to 277 ms. | About 2 s more until a gateway is ready, while the nodes still embed |
| The vocabulary splits ASCII texts in one call, and looks up many words at once | 20,000 pairs: 3.7 to 1.9 s, of a round's 9.4 s per site. With accents only 5.0 to 4.7 s. The output is identical. | |

At the commit, every node hashed the model twice, copied it, and started its worker, and every gateway downloaded it, all within one second. `perf` showed 1.1 s of further CPU time in the threads of 15 processes,
two thirds of it SHA-256, while each loop got a tenth of a core.

## Writes and idle work since 0.2.0

One site with three nodes and two gateways on four cores, 50 requests per second from one client, three alternated runs. CPU time is in ms for the whole site.

| | 0.2.0 | c35c0dfc | 4d73f0ac |
|---|---|---|---|
| Put | 7.1, 5.9, 8.0 | 8.4, 7.7, 8.0 | 7.6, 8.3, 8.1 |
| Delete | 6.0, 5.4, 6.9 | 8.4, 7.9, 9.9 | 7.0, 8.1, 8.2 |
| Delete's p50, ms | 5.5, 4.9, 6.5 | 6.9, 6.5, 8.2 | 6.2, 7.1, 7.4 |
| Idle, per second | 27, 21, 24 | 38, 34, 34 | 34, 33, 38 |
| Idle wake-ups per second | 82, 45, 56 | 150, 157, 144 | 121, 140, 122 |

The runs differ by more than the native thread saves. A delete is slower than in 0.2.0 because its gateway [copies the removal](bugs/restore-revives-deletes.md) before it answers: one more exchange, and a write to SQLite.
That keeps a promise, so it stays. The idle profile is flat: heartbeats take a third, and no periodic task takes a tenth.

## What failed, or was not built

| Idea | Outcome |
|---|---|
| The disk causes the slow seconds after a commit | Wrong. Thirty writers of 4 MiB steps do delay a sync by 60 ms, but in the migration a probe saw at most 32 ms, against searches of 500. |
| A longer batch interval for `distant` | Halved p99 with a migration, but not without one (374 against 336 ms), so the hedges were the cause |
| A low priority for the threads that hash, or for RocksDB's compactions | Not built: the former take the GIL, and an erasure waits for the latter |
| Rarer heartbeats, position reports or copies of removals | Not built: each bounds a lease or a loss window, and all idle work is 5% of the load |
| Skipping the empty scans for legacy chunks and put times | Not built: 0.55 of a node's 9 ms/s |
| Cheaper delay relays | Not built: 1.6 cores, of which 0.9 are the kernel's |
