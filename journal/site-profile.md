# One large site

Current figures are in [large-site.md](../docs/performance/large-site.md). Every run was made once.

## At c413f57c

The first run at this size with the capped Python threads. Seed 17, six nodes, nine gateways, no stalls, CPython 3.13, on a 32-core EPYC virtual machine with AVX2, and with a probe of the event loops in every server.

**It had two flaws.** Our timeout ended the load after about 12 minutes, so the site held somewhat fewer than 30M documents; we did not record how many. And the host withheld up to ten cores. The last index build ended 354 s after a restart.

| Queries/s | Seconds | p50, ms | Misses | Cores: nodes, gateways, idle, withheld |
|---|---|---|---|---|
| 1,000 | 15 | 52 | 3.9% | 9.3, 3.2, 17.5, 2.5 |
| 1,500 | 15 | 328 | 22% | 12.0, 3.8, 12.4, 5.4 |
| 2,000 | 15 | - | 73% | 10.8, 3.7, 9.9, 10.3 |
| 3,000 | 15 | - | 73% | 12.6, 4.7, 9.4, 6.6 |
| 1,000, in a migration | 440 | 207 | 11% | 10.7, 3.0, 11.2, 6.2; workers 2.8 |

No response broke a promise. The migration had not ended when we stopped it. The nodes' time in it was 56% scans, 19% kernel, 14% Python and 4% RocksDB.
**So the cap had not removed the convoy;** [grouped-reads.md](grouped-reads.md) has its cause. A window with the exchanges of a consortium was lost too, because that benchmark first tried to complete the load.

## Bursts with 30M documents

Six nodes, eight gateways and seed 3, with the method of [burst-cost.md](burst-cost.md): variants take turns each second, with one burst per second.
Cells are the share of queries above 100 ms, and the cores of nodes and gateways. Only cells of one column are comparable. The indexes
were in a tmpfs that gave huge pages to the vectors.

With the heaps and vectors in huge pages, 3,000 queries/s without a migration had a p99 of 62 and 78 ms on 14 cores: scans 3.8, documents
about 3.6, the nodes' loops 2.2, gateways 2.7. The GIL was held 36% of the time. **So our diagnosis below was incomplete.** Nearly all of that cost is per
query, a burst doubles it to more than the machine delivers, and hedges then doubled it again: with a backfill, 22% of the batches had one, and
p99 was 131 ms.

| Variant, during a backfill | 3,000/s | 3,900/s | 3,900/s | 3,900/s |
|---|---|---|---|---|
| A: hedges wait for another group's reply, the backfill lets bursts pass, window 18 ms | 0.2%, 12.8 | 4.7%, 15.4 | | |
| A with the earlier hedges | 0.3%, 13.0 | **17.4%**, 15.9 | | |
| A with a backfill that does not yield | 0.5%, 12.8 | 6.7%, 15.7 | | |
| A with a window of 26 ms (kept) | 0.7%, 12.0 | 2.6%, 15.0 | 8.2%, 15.2 | |
| A with a window of 34 ms | | | 9.4%, 14.7 | |
| A with documents read after the merge | 0.6%, 11.4 | 4.0%, 13.8 | | 1.0%, 13.3 |
| B: that with a window of 26 ms | | | 4.6%, 13.4 | 1.1%, 13.2 |
| B with inline scans of at most 1 ms | | | | 1.3%, 13.1 |
| B with parts of 4 ms also while busy | | | | 0.7%, 12.5 |

We adopted B, and it then had a p99 of 103 ms over 330 s of a build and a cutover at 3,000 queries/s, and 107 ms without a migration, while the host
took 1.2 cores. One node did three times its share of the reads, because each gateway always asked the same one.

| Variant, without a migration | 3,200/s | 3,500/s |
|---|---|---|
| B | 4.3%, 13.3; p50 41 ms | |
| C: B with reads that follow the searches' ranking of the nodes (kept for consortia) | 2.3%, 13.1; p50 35 ms | 1.4%, 13.2; p50 33 ms |
| C with a window of 18 ms; of 12 ms | 3.8%, 13.0; 4.7%, 14.0 | |
| A | 2.1%, 13.6; p50 29 ms | 0.7%, 13.8; p50 26 ms |
| A with a window of 26 ms (kept) | | 0.9%, 13.3; p50 28 ms |

So the second request wins only when the machine is saturated, and costs 5 to 10 ms otherwise. A site alone keeps reading documents with its scan.
Commit c5b1175 has variant B. The window's two special cases became one rule, which differs for round trips of 14 to 24 ms too; that was not measured.

That cutover refused no query. The retired index is now unmapped in a thread, and has huge pages; we did not separate the two.

The reported run used commit 10bbd08, a new load of seed 4 (126,491 documents/s; seed 3 had 107,528) and a tmpfs with huge pages for the segments too:
3,000 queries/s for 928 s, p50 22 ms, **p99 87 ms**, no miss, valid. Before it, a warm-up at that rate had 38% refusals. We had restarted the nodes
during the last build after the load and skipped the driver's wait for it, so one group probably scanned a large tail exactly.

## 30M documents on one machine

The 32-core Zen 5 machine, CPython 3.13 from conda-forge, seed 3 for tuning and for the report, eight gateways. The disk held
only the documents, so each node's `indexes` directory was a link into a tmpfs. The kernel evicts idle page cache, and the documents
were read once before the runs. The host took 1% to 8% of the CPU time.

### Bulk load

| Nodes | Change | Documents/s |
|---|---|---|
| 3 | None | About 48,000; stopped early |
| 3 | A large request waits longer before it goes to the followers too | 63,000 when patched into that load; 52,000 in a new one, under a profiler and stopped after a third |
| 3 | A put waits in the node while the term index is behind | 71,894 |
| 6 | The same | 100,165 |

Both changes remove the same waste. A node had received 8.3 GB from gateways for 1.5 GB of documents, and spent 35% of its
event loop on decoding and freeing requests that it then refused. We took the first change for the whole cause, but a
refusal for a term merge was also repeated every 50 ms. What remains on three nodes is flat: `malloc` 18%, copies 12%, wake-ups 10%.
On six nodes the machine is 95% busy, half of it with index builds.

### Searches

Runs of 7 to 36 s with writes and both stall models. Each row keeps the changes above it, unless it says otherwise.
The runs are short and the host is noisy, so a p99 is uncertain by about 30%.

| Nodes | Backfill | Change | Queries/s | p50 / p99, ms |
|---|---|---|---|---|
| 3 | No | None; documents partly evicted | 1,000 | 35 / 147 |
| 3 | No | Documents in memory | 1,000; 2,000; 3,000 | 26 / 115; 143 / -, 4% refused; 298 / -, 45% refused |
| 3 | No | Parts of 16 ms instead of 4 | 2,000 | 48 / 143 |
| 3 | No | A window of 25 ms | 2,000; 3,000 | 65 / 186; 103 / 304 |
| 6 | No | Original window. Parts of 12 ms while busy, documents passed on undecoded, fewer GIL releases in writes, and a restart | 1,000; 2,000; 3,000 | 12 / 29; 21 / 75; 26 / 88 |
| 6 | No | Group hedges after 35 ms instead of 10: 10% extra requests instead of 23% | 3,000 | 24 / 76 |
| 6 | No | A window of 18 ms, not kept for the next row: 4.3 ms of CPU per query instead of 5.0 | 3,000 | 30 / 91 |
| 6 | Yes | Hedges after 28 ms | 2,400; 3,000 | 71 / 264; 137 / -, 9% refused |
| 6 | Yes | `is_complete` remembers a missing row; blocks still small | 3,000 | 71 / 216 |
| 6 | Yes | Blocks of 8,192 rows, jobs of 1,024 | 3,000 | 33 / 142 |
| 6 | Yes | The backfill yields above 20% of the loop instead of 35% | 3,000 | 33 / 183 |
| 6 | Yes | A window of 16 ms | 3,000 | 34 / 89 |
| 6 | Yes | The same as defaults, for 121 s; stopped | 3,000 | 10% over 100 ms, and 5% in the large blocks |
| 6 | Yes | For 151 s; stopped | 2,200 | 1.5% over 100 ms |
| 6 | Yes | Hedges after 25 ms, with twice the budget and 1,024 queries saved up | 2,200 | 29 / 84 |

The defaults keep the budget of 20%, and have blocks of 4,096 rows: replies of 2 MiB held a loop for 40 to 90 ms. The gains of the
changes in the fifth row were not measured separately. Decoding, limiting and encoding documents had been 10 of the 55% of the
time for which the GIL was held, and copying or counting bitmaps 17% of the loop's time.

**The limit is the number of GIL hand-offs, not CPU.** Three nodes saturated with 7 of 32 cores busy. The loop waited 40% of
its time in TLS calls, which release the GIL, and scan threads waited four times as long in RocksDB calls as those computed. Each
hand-off wakes a virtual CPU. NumPy releases the GIL for any operation on more than 500 elements, so a backfill block of 1,024 rows caused
dozens. Every change above removes hand-offs, and six nodes halve those for shards, writes and the backfill.

At 3,000 queries/s with a backfill, the GIL is held 53% of the time, and no line has more than 6%. A burst of twice the rate, or a paused
node, then saturates it. By arithmetic, twelve nodes would need about 29 cores, because each node reads its likely survivors. The next step would
be a document store that C reads for all shards in one call. It was not tried.

### The complete migration

Commit 3264edf, 2,200 queries/s for 968 s: p50 30 ms, **p99 121 ms**, 1,099 refusals (0.05%), all in the 2 s of the cutover. Most
intervals of 12 s had under 0.5% of their queries above 100 ms, and one period of 25 s had a third of all such queries. In an earlier
minute, all six loops had stalled together while getting a third of a core each, which suggests the host. We did not find the cause of the
refusals. Unmapping the old index and first faults in the new one, which has no huge pages in a tmpfs, are guesses.

**The driver declared the run void,** with 57,744 hits of documents "deleted or never written" and 14 wrong scores. We had killed
two earlier runs on that cluster, and a run saves its writes only at its end. The schedule is a function of the seed and the
run's number, so we generated those two runs' writes again. They explain all 17,402 ids, and with them the largest score error is
0.0001 and recall@10 is 0.976. The driver now refuses a directory with such a run. No lower rate was tried.

## 30M documents on separate machines

Two sets, A and B, of six 5-vCPU machines and a coordinator ran side by side, and possibly shared hosts. A's model came
from an earlier training recipe than B's. All runs used seed 2, tuning included. The last measurements predate the
change that stopped narrowing the probe.

| Operation | Development machine | These machines |
|---|---|---|
| First touch of a page | 2.5 µs | 14 to 20 µs |
| Waking a thread and back | 18 µs | 68 to 85 µs |
| A Python loop, or a system call without I/O | | The same |

### Bulk load

| Change | Documents | Documents/s |
|---|---|---|
| None | 2.4M | 43,200 |
| None, under a native profiler | 1.2M | 35,800 |
| Memory touched in advance, to avoid first touches. No gain. | 1.5M | 40,800 |
| The four changes below | 2M | 61,800 |
| Also 32 MiB and 128 MiB malloc thresholds. Within the noise; not kept. | 2M | 65,500 |
| The four changes, on A and B | 29.9M | 66,100 and 62,700 |
| The same on 8 x 4 vCPUs, without metadata | 29.9M | 95,000; 120,000 between the first and second million |

The four went in together, so only their profile shares tell them apart:

| Change | Before | After |
|---|---|---|
| Ids map to rows in a hash table in memory, not in RocksDB | Lookups were 20% to 24% of the loop's samples | 3% |
| The term index reads records in C | Its threads held the GIL in 11% of the samples | 4% to 6% |
| A 32 MiB base level, compacted after eight flushes as we thought; in fact after two ([linear-deletes.md](linear-deletes.md)) | 10.2 µs of CPU per record in a test of RocksDB alone | 6.4 µs |
| Entries of 1,024 documents instead of 256 | | Not isolated |

The table costs 11 to 21 bytes per id, and a node with 15M rows restarts in about 15 s. A column family for the records was
rejected on paper: without RocksDB's log, both families would have to be flushed atomically. Huge pages for the encoder's
table changed nothing (20 to 32 µs per document either way).

What remains is flat: socket calls, TLS and copies in the loop, and embedding at the leader. Four shards on three nodes
give one node two leaders. Not tried: records encoded by the gateway, and embedding at followers.

### Searches

All runs have writes and delayed requests. Runs 3, 5, 7 and 11 had no pauses. "-" is a percentile among the refusals.

| Run | Set | Change | Queries/s | p50 / p99, ms |
|---|---|---|---|---|
| 1 | A | None; the earlier index | 1,500 | 168 / -; 18% refused |
| 2 | A | No block cache; merged batches; completeness checked only for new rows | 1,200 | 88 / 325 |
| 3 | A | The same | 1,200 | 69 / 231 |
| 4 | A | Batch window of 20 ms, parts of 8 ms | 1,800 | 123 / -; 1.6% refused |
| 5 | A | Window of 12 ms | 1,200 | 61 / 206 |
| 6 | A | The same | 600 | 37 / 100 |
| 7 | A | Window of 3 ms; mapped reads on two nodes, a native profiler on one | 600 | 41 / 179 |
| 8 | B | The centered index; right after its build, while documents were read into memory | 1,200 | 85 / -; 2.8% refused |
| 9 | B | Peers chosen by latency; only probable hits are read; documents in memory | 1,200 | 41 / 166 |
| 10 | B | Two scan threads, window of 12 ms, parts of 8 ms, keys checked under the GIL | 1,200 | 42 / 149 |
| 11 | B | The same | 1,200 | 41 / 105 |
| 12 | B | Three threads, window of half the latency; **migration**, stopped after 214 s | 1,000 | 51 / 171 |
| 13 | A | The backfill's share of the loop lowered from 45% to 35%; **migration** | 400 | 32 / 81; valid |
| 14 | B | The same; **migration** | 650 | 40 / 190 |
| 15-17 | B | The same, without migration | 3,000, 1,000, 1,500 | 387 / -, 52 / 226, 109 / - |

Runs 8 and 9 differ in the state of the page cache too, so they overstate the gain of those changes. In run 14, p99 was near
90 ms for minutes at a time, and above 200 ms for others. One machine showed 16% steal time then, and a bulk load on
further machines ran during a part of it. We did not find the cause. Run 16 is worse than run 12 for no known reason.

**Documents cost more than scans.** A read took 11 to 14 µs in a loop by itself, 22 µs on a full shard, and 40 to 80 µs of
CPU under load, a third of it for reads from disk. With the centered index, scan threads spend about 60% of their time there.

| Option | µs per read, 1M records | Kept |
|---|---|---|
| 4 KiB blocks with a block cache | 14 to 15 | |
| No block cache | 10 to 11 | Yes |
| Mapped reads | 9 to 10; no gain under load (run 7) | No: a bad sector would become SIGBUS |
| 1 KiB blocks, no cache | 6 to 8 | No: 9% more disk, and a larger block index. Worth a test under load. |
| Blob files, no cache | 7 to 8 | No: 25% more disk, and erasure would need another mechanism |
| Mapped and uncompressed | 5 to 6 | No: 17% more disk on this corpus, which hardly compresses |

**Reading after the merge was not built for a single site** (for many, see [exchange-cost.md](exchange-cost.md)). It would halve the reads, but needs a second call to the peer. In run 5 such a
call took 21 to 36 ms at the median, of which its work was 6 to 22 ms. Instead a node reads the likely survivors,
which by arithmetic saves 17% of the reads at no latency, and more for a hedge on one shard.

**The GIL.** It was held in 55% of the samples at 1,200 queries/s, and the loop releases it for every TLS record. With five
scan threads the loop's timers were 3 to 5 ms late on the slower machines, and with two 1 to 1.5 ms, but scans then queued
for 3 to 7 ms. Half the cores, three here, is a compromise that was not measured by itself.

**Unequal machines.** In run 9 the fastest node of a group took 475 scans a second and the slowest 137. Gateways still
rotate evenly over the nodes, and do not prefer the one on their own machine.

**Work that grew with the shard.** Each write and backfill block compared whole bitmaps of 470 kB, and each small index build
listed all 15M rows in the loop to sample a few hundred. A long build of the new version also kept the active version from
sealing its tail. All three were found by reading or in profiles, and fixed without separate measurements.

### Backfill and builds

The loop transfers every text and vector, at 30 to 45 µs per row that the node embeds. The backfill is therefore limited to
35% of the loop together with searches, and at least 8,000 rows/s. No run had a large site without this limit. It also binds
without searches: the idle site embedded 11,700 rows/s per node.

A first segment of 15M rows took 382 to 496 core-seconds and 170 to 210 s. Nodes with equal shards now copy it, in about
30 s. Six builds instead of two would add about 28 core-minutes to the measured 52. The cost is those 30 s, and 5 s when
the building node is down. At first, nodes that started together each built their own, because an unreachable peer was
skipped at once.

A copy could bring back the code of an erased row, or omit a row whose replacement has not been applied yet. The receiver
compares the segment's row counts with its own and with those of its last erasure.

### Open

- The p99 around the cutover was 144 ms at 400 queries/s, and the worst 10 s had 161 ms. Neither was examined.
- An identifier adds about 3 ms to a query, perhaps for pages of the term index that were on disk.

## 8M documents on one machine, earlier

### Setup

The `site` profile with 8M documents instead of 30M: they take 24 GB, and the machine had about 43 GB free. Other
work ran on the same 32 cores throughout, at a load average of 10 to 36 with ours. Every cluster figure is from a
single run, with 4 gateways, both stall models and 3,000 queries/s. A node of a 3-node site searches all 8 shards
itself; a node of an 8-node site has 3 and asks its peers for the rest.

### Searches on 3 nodes

| Run | Change | Result |
|---|---|---|
| 1 | None | 87% over 100 ms or refused. The round had not ended after 93 s; stopped. |
| 2 | Scans leave a busy event loop (`node/loop_load.py`), and documents are read outside the GIL | 73%. The round had not ended after 106 s; stopped. |
| 3, 4 | Counters added | No result: a mistake in them broke the nodes. |
| 5 | Counters corrected; no migration | 55%; stopped after 20 s. |
| 6 | The apply budget below; no migration, 20 s | 0.10% refused, p50 94 ms, p99 408 ms |

In run 1 the event loop spent most of its time in inline scans and in reading the hits' documents. A RocksDB
snapshot is read under the GIL, so a reader now uses one multi-get on the live database, and its snapshot only for
rows that were removed since. We did not measure the two changes of run 2 separately.

Run 2 had about 30,000 shard failovers per node in a minute, with nodes at 1.3 cores. We suspected garbage
collection and the frozen-clock rule, wrongly: the leases had simply lapsed, and followers were up to 80 entries
behind. A turn of the loop applied entries for 2 ms, however long the searches between turns took. A backlog now
gets as much time as other work took since its last turn, up to 50 ms.

Run 6 is not valid, and misses the p99 target by a factor of four:

| Measure | Value |
|---|---|
| Recall@10, 200 queries | 0.977; no promise was broken |
| Acknowledgement to searchable | p50 99 ms, p99 489 ms |
| Put | p50 442 ms, p99 960 ms |
| CPU ms per query | 3.4: nodes 2.5, gateways 0.8 |
| Index bytes per document and replica | 308 |

### Searches on 8 nodes

One run with a migration, at a load average of 33 to 65. It began 6 s after the bulk load, because an index reports
ready for 2 s after a write whatever its tail; the driver now pauses first. The round committed after about 60 s, and
the backfill took about 4 minutes. We stopped the run after 390 s, while the nodes were still building, so it has no
report and its responses were not checked.

From 100 s on, when the first segments existed, 92% of the queries were over 100 ms or refused, with nodes at 1.7
cores each. Scan threads had 433 samples in document reads against 172 in scans. Every node reads the documents of
its own top k before the merge, so spreading the shards multiplies those reads by about three. Reading them after
the merge is the next thing to try.

Spreading loaded faster and searched worse, but the runs differ in machine load and in the migration, so they do not
isolate the trade-off. **No run completed a migration at 3,000 queries/s,** and we did not search for a lower rate
that passes.

### Bulk load

7.9M documents through the API, onto disk. The target of 100,000 documents/s was missed.

| Nodes | Loader processes | Documents/s | Load average |
|---|---|---|---|
| 3 | 8 | 45,100 | 15 to 22 |
| 8 | 16 | 85,900 | 19 to 43 |

On 3 nodes the GIL was held in 75% of the samples: 64% of that by the event loop and 27% by the term index's
threads. The profile is flat. Its largest entries are decoding documents for the term index (15%), the RocksDB
write (9%) and filling its batch (5%). We changed nothing. Not tried: entries of more than 256 documents, and
decoding for the term index in C.

### Re-embedding and indexing

500,000 documents on 3 nodes without queries or a rate limit, from the commit of a round until every node was ready.
The cost covers all three replicas. The last column is an **extrapolation**, linear in core-seconds; the target is 15.

| Load average | Seconds | Core-seconds: nodes, workers | µs per document | Minutes for 30M on 4 cores |
|---|---|---|---|---|
| 40 to 60, so the backfill paced itself | 83 | 14.8, 45.5 | 121 | 15.1 |
| Falling from 39, after our other cluster stopped | 11 | 8.7, 39.8 | 97 | 12.1 |

### pgvector

`benchmarks.index.peers` on 500,000 vectors and 320 queries, in one run. The native index had a recall@10 of 0.981,
306 bytes per vector and a build of 14.5 µs per vector. Builds of pgvector used 4 processes.

| Peer | Setting | Recall@10 | Peer / native CPU ms per query, alternated | Build |
|---|---|---|---|---|
| Fast-scan, √n lists per shard | 69 probes, depth 40 | 0.981 | 1.44 / 0.14, 1.20 / 0.11, 1.22 / 0.12 | 19 µs per vector |
| Fast-scan, 4√n | 148 probes, depth 40 | 0.983 | 1.44 / 0.14, 1.48 / 0.09, 1.61 / 0.10 | 39 µs per vector |
| IVFFlat, √n lists | 134 probes | 0.982 | 42.3 / 0.15, 42.8 / 0.12, 43.3 / 0.09 | 12 s |
| IVFFlat, 4√n | 292 probes | 0.982 | 22.1 / 0.11, 19.1 / 0.12, 22.3 / 0.12 | 104 s |
| HNSW, M=16 | `ef_search` 1,000, the maximum | 0.962 | 18.4 / 0.16, 17.5 / 0.14, 17.6 / 0.10 | 94 s |

IVFFlat was still improving with more lists, and HNSW with M=32 was not run, so pgvector's best may be lower.

## At 86cc78b

Six nodes and eight gateways on the 32-core machine, with seed 5 and the indexes in a tmpfs. The bulk load ran at 122,100 documents/s, and the valid run was followed by
a re-embedding without queries. [stolen-time.md](stolen-time.md) has the later runs.

| | Earlier | At 86cc78b |
|---|---|---|
| p99 at 3,000 queries/s, and around the cutover | 87 and 77 ms (10bbd08, seed 4) | 81 and 73 ms |
| Recall@10 | 0.984 | 0.978 |
| Heap | 13 GB | 17 GB |
| Re-embedding: elapsed, workers, nodes | 661 s, 32.2 and 20.1 core-minutes (six virtual machines) | 483 s, 27.8 and 8.4 |

Two short warm-ups at 1,000 and 3,000 queries/s started directly after the bulk load, before any index was built, and nearly all their queries were refused. That overload may explain the
larger heap. Of the valid run's 11,900 queries over 100 ms, 7,300 fell between 222 and 258 s. We did not examine that interval.

## Release 0.1.0

The [`site` profile](../docs/performance/benchmarks.md) with 30M documents loaded, 8 shards x 3 replicas on six nodes, and default settings. Each
figure is from one run.

| Measure | Result | Target | Met |
|---|---|---|---|
| Queries/s through a migration | 3,000 at a p99 of 98 ms; 143 and 239 ms in two runs on a busy host | 3,000 at 100 ms | Without margin |
| Durable bulk load | 115,200 documents/s; 104,100 beside a run of the tests | 100,000 | Yes |
| Re-embedding and indexing three replicas | 36 core-minutes, which is 9 minutes of 4 cores | 15 minutes | Yes |
| Acknowledgement to searchable | p99 90 ms at 3,000 queries/s | 1 s | Yes |
| Index per document, replica and version | 307 bytes | 320 | Yes |
| Account numbers found | 381 of 381, about 3 ms later than a dense query¹ | All, no later | Partly |
| Recall@10 under filters | 0.956 or more¹ | 0.95 | Yes |

¹ On virtual machines.

### Hardware

Searches, bulk loads and the re-embedding ran on a 32-core AMD EPYC (Zen 5) virtual machine with 128 GiB, with the driver, eight gateways and seed 7; the busy-host runs and the first bulk load used seed 6, and
the re-embedding without queries seed 5. Tuning used seed 3. The disk held only the documents, so the indexes were in a tmpfs with huge pages (`huge=within_size`).

The other figures are from a build before 0.1.0 on six virtual machines with 5 vCPUs and 20 GB, each with a node and a gateway, with seed 2.
They have a round trip of 2 ms, and 10% to 40% of their document reads went to disk.

### Searches

One valid run at 3,000 queries/s, with both stall models and the profile's writes, for the 1,009 s of a round, a complete re-embedding and a cutover:

| Measure | Result |
|---|---|
| p50 / p99 | 29 / 98 ms; p99 71 ms around the cutover, and 156 ms in the worst 10 s |
| Misses | 0 of 3,017,871 |
| Recall@10, recall@100 | 0.977, 0.996 |
| Re-embedding | 30,400 documents/s |
| CPU ms per query | Nodes 3.6, gateways 0.8, workers 0.7 |
| Cores stolen by the hypervisor | 0.1 |
| Hedges of a shard group | 13% of the batches |
| Memory and disk | 18 GB of heap, 57 GB of disk and 28 GB of index per version |

Nearly all of the cost is per query, so a burst of twice the rate needs the whole machine, and that sets the limit. So the p99 exceeds 100 ms
once [the host withholds about one core](stolen-time.md#the-site-profile). Scans and the reading of
documents each take about a quarter. In a build before 0.1.0, three nodes saturated their GILs near 2,000 queries/s, so plan six for this size and rate.

![Latency through a migration at 3,000 queries/s](images/site-migration.png)

### Bulk load

29.9M documents of about 500 bytes without metadata, through the API in requests of 5,000. On six nodes the machine was 95% busy, half
of it with index builds, which continued for three to six minutes after the load. On three nodes and a build before 0.1.0, their event loops limited it to 71,900 documents/s.
A node then held 470 bytes of documents and 120 of term index per document.

### Re-embedding and indexing

Without queries or `reembed_rate_limit`, from the commit of a round to the activation. The run was not confined to 4 cores;
the time on 4 cores is its CPU time divided by four. On the virtual machines, it took 52 core-minutes.

| | |
|---|---|
| Elapsed | 483 s |
| Workers | 27.8 core-minutes: each row is embedded once, and each group of nodes builds one segment |
| Nodes | 8.4 core-minutes: reading texts, and copying vectors and segments |

### Identifiers, filters and batches

One request at a time through the API, with 1% of shard requests delayed. Each filter has 25 queries, compared with exact
searches. A *topic* filter follows the text, and the other is independent of it.

| Search | p50 / p90, ms | Result |
|---|---|---|
| Dense | 23 / 30 | Recall@10 1.000 |
| Account number: plain, with spaces, with dashes | 27 / 37, 26 / 32, 25 / 30 | 127 of 127 found, each |
| Filter that selects 0.01% | 21 / 28 | 1.000 |
| 0.1%; topic 0.3% | 27 / 31; 28 / 30 | 1.000; 1.000 |
| 1%; topic 1.25% | 37 / 49; 36 / 55 | 1.000; 1.000 |
| 3%; topic | 32 / 41; 30 / 78 | 0.980; 0.972 |
| 10%; topic | 33 / 40; 33 / 65 | 0.976; 0.972 |
| 50%; topic | 59 / 73; 53 / 61 | 0.984; 0.956 |
| Grouped by case | 23 / 36 | 0.984 |
| Batch of 64 | 109 / 128 | No error |
