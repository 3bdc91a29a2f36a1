# Shortening a migration and a load

**Problem.** At 400M documents a migration took 837 s and a load 1,168 s, on half-idle machines ([where-the-time-goes.md](where-the-time-goes.md)).

- The last sites embedded for 523 s. A node of 10M rows moves 4.2 GB in a backfill, which takes 504 s at the budget's minimum. So the budget never left its minimum,
  and even that nearly doubled the event loops' CPU time.
- One replica of three then built the segment, and the copy of its 450 MB took another minute at that minimum.
- After a load, every replica built every segment.

**Method.** One site with six nodes on a 32-core Xeon (Emerald Rapids) virtual machine with a load of 25 to 50, and 100 queries/s. Single runs, not alternated, so CPU times are more reliable than durations.

## The backfill

| Rows per block | Event loop µs per row and replica | Backfill of 3.5M documents |
|---|---|---|
| 256 | 7.6 | 50 s |
| 1,024, and a byte counts a third in the budget | 2.5 | 16 s |

At 1,024 rows, half of the loop's time was still per block, so a block now has 2,048. A job's records are read in steps up to 1 MiB, so that long documents no longer make one turn
encode 64 MiB. Transformers keep jobs of 256 rows, because a job cannot be cancelled. Blocks of 256 rows had been chosen for fewer turns over 2 ms
([migration-stalls.md](migration-stalls.md)), which made no difference to p99 there.

The budget's unit is a byte of a put, and its minimum about a tenth of this machine's event loop. A copied byte now costs under a third of that, and counts so. At the minimum, 10M rows then take a calculated 170 s.

| Not built | Reason |
|---|---|
| Writing vectors in a thread | An erasure could pass a write in flight, and the write is a tenth of the loop's time |
| The worker reads RocksDB itself | A read-only database lacks the unflushed rows, and keeps erased files open |
| A budget by the loop's idle share | A second signal beside the queueing delay, and blind to a lack of cores or disk |

## The build

One thread needed 133 s for 1.7M rows: 104 s to assign rows to lists, of which 64 s were in training, 14 s for calibration's exact search, 6 s for its other searches, and 9 s for the rest.

| Option | Result |
|---|---|
| Each replica builds a third of the rows | Calculated 2.2 times faster, since each trains a codebook, and every search would pay for three |
| Fewer lists, or a coarse quantizer for the assignment | Moves cost to every search; not measured |
| Exact search by matrix products | 4.4 µs per row instead of 8; dropped for threads, which need no second implementation |
| **Peers assign rows, in training too; calibration uses the build's threads** | 85 s became 32 s |

The builder's threads take parts from the front, and peers take shrinking batches from the back. The builder repeats whatever has not arrived, so a slow or dead peer needs no timeout.
A wrong list could only lower the recall, which calibration then measures. The whole migration took 50 and 57 s, against about 135.

`estimated_remaining_s` was 0 throughout a build. The worker now reports its assigned rows, which take about 70% of the time once peers help.

## After a load

Replicas plan at different moments, so their jobs differ, and only a version's first segment could be copied. Matching jobs by their row ranges fails as soon as one merge ends at another boundary.
So a node with a large job due now mirrors all segments of the last equal node, which gives both the same plan. A header records each shard's dead rows at planning. That shows whether a copy
holds an erased row or omits one that the follower still needs. A range's own counts do not: a later segment's deletes could hide an earlier one's.

| A load of 2M documents | Documents/s | Last build ends, s after the load | Workers, core-seconds | Nodes, core-seconds |
|---|---|---|---|---|
| Every replica builds | 45,600 | 78 | 723 | 437 |
| **Mirrored, with shared assignment** | 51,100 | 44 | 343 | 434 |

Every replica still builds its own term index, at about 30 µs per row.

## At 30M documents

Six nodes on an otherwise idle 32-core EPYC machine with AVX2, commit 507e707a, one run. The load ran at 67,400 documents/s, and the last build ended 236 s later. Before, it ran at 54,000, and the builds had not
ended after 12 minutes. A migration at 500 queries/s took 403 s, at a p99 of 215 ms, with 9.6 cores in the workers and 13.8 idle. **That is still far from the limit,** about 140 s for those 3,900 core-seconds.
Each worker has at most four threads, and a build's last third runs on one node. The AVX2 kernel then scored one vector per pass over the codebook; with four, an assignment takes 58 instead of 80 µs.
Nothing here was measured at 400M.

## Slow machines

At 40M documents, the last 99 s of a migration were one build on a machine that had lost 58% of its CPU time, and the last site to re-embed had two such machines. Each replica embedded a fixed third, and the last node always built.

| Option | Verdict |
|---|---|
| Ownership of blocks by measured speed | Not built: all replicas would have to agree on the weights, and again when they change |
| **A replica that has finished its own blocks embeds another owner's from the end** | No new message: the owner asks its peers for a block before it embeds it anyway. One peer helps per shard, because an owner skips a peer after an empty reply. |
| Move a running build | Not built: it would lose the codebook, or need a format for half-built segments |
| Let the node that embedded the most rows build | Not built: a load has no such count |
| **A node whose hypervisor withheld over 25% in the last 20 s ranks below all others as the builder** | One flag in two replies. It is constant during a build, so the order stays total and nobody abandons a nearly finished build. |

One site with 2M documents on three nodes, without searches, on a 32-core machine with a load of 40 to 50. One worker was stopped for 160 of every 200 ms until the last row was embedded. One run each:

| | Re-embedding, s | Workers' core-seconds in it |
|---|---|---|
| c413f57c | 48.1 | 21.6, 22.3, 21.7 |
| With the help of peers | 14.6 | 24.4, 23.8, 5.4 |
| Either, without a stopped worker: two runs each | 15.1, 13.0; 10.0, 13.6 | Equal on all three |

**The choice of the builder was not measured by itself,** since one machine cannot withhold time from one node. It does not help if all three machines are slow, or if the builder's becomes so later.

Not built: copying term segments. A row's terms cost about 30 µs on each replica, and the copies would save two of them, about a tenth of a load's 625 µs of CPU per document at 400M. Replicas cut their term segments at different rows, and a put waits
for that index, so a slow builder would delay the whole set's writes.

In a build of 1.9M rows with AVX-512, assigning rows to lists took 111 of 143 core-seconds, and calibration 20. The serial rest took 12 s, half of it in training. So more threads than four, or a parallel writer of the postings, would save a large build about half a minute; neither was tried.

## The build as implemented

### A new version

1. The site commits the coordinator's signed rollout record in shard 0, and then in its other shards.
2. Each node opens an empty index. Every live row without a vector is *missing*.
3. A shard's replicas own blocks of 2,048 rows in rotation. The owner embeds a block, and the others copy
   the vectors. If the owner is silent for 4 s or makes no progress for 10 s, the next replica takes over. A replica that has finished its own blocks embeds a slower owner's from the end. Progress survives restarts, and a
   build waits, saying so in `status`, while it would leave less than 256 MiB of disk.
4. Of the nodes with equal shards, the last whose machine is not slow builds the search structures, and the others assign a share of its rows to
   lists and then copy its file. It never waits for them. A node builds its own if that peer fails, lags, or built before this node's last erasure.
5. The site is ready when every replica that can serve is complete, those are a majority of each shard, and
   its live gateways have loaded the model. A gateway that cannot store it while another has, or a replaced node that still copies the active
   version, delays nothing. Neither does a node whose build has stalled.
6. On activation, shard 0 retires the old version in two entries. The first makes searches under it confirm
   the log instead of trusting a lease; the second refuses them. So a dead replica causes no outage.

While searches arrive, [each node embeds all rows itself](local-backfill.md) before step 3. Step 3 also refills a replica after a lost disk or a corrupt file. A replica serves a version only while it
has no missing row. The retired index stays on disk until the next build needs its slot, so a rollback to it
embeds only the rows written since.

### Background work

Workers run in the idle scheduling class where the node may later raise their priority (root, or `LimitNICE` as in
the generated units), and are niced otherwise. That priority governs training and segment builds,
other than those that an [urgent erasure](../docs/how-to/erasure.md#schedule-and-cost) waits for. Embedding rows of the active version is only niced.

Work that passes through a node's own process shares one budget: the backfill, segment copies, a learner's snapshot, training samples, model downloads and bulk puts.
The budget is unlimited without searches. Otherwise it [fills a share of the event loop](background-budget.md#a-share-of-the-event-loop), down to 8 MiB/s.

Whatever the budget, it stretches a backfill, a snapshot or a segment copy to at most an eighth of `rollout_timeout_s`, a sample to
an eighth of `round_timeout_s`, and a model download or a bulk put to 15 s.

While searches arrive, a bulk put also waits for the worker if the index's [tail](../docs/internals/vector-index.md) has 32,768 rows or more, and its scans would take
20 ms each or a tenth of a core. So a load is slower at a site that is being searched.
