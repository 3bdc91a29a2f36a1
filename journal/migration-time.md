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
