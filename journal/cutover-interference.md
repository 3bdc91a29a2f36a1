# The cutover and the backfill at 400M documents

This continues [cutover-latency.md](cutover-latency.md) and [migration-stalls.md](migration-stalls.md). **None of the changes below has run at full size.**

## What the full-size run showed

Commit 88ad08b0, 500 queries/s, on virtual machines that lost up to 1.2 of their 3 vCPUs. p99 was 200 to 460 ms even before the round.

| Phase | Searches | Machines |
|---|---|---|
| Round | As before it | |
| Embedding | p50 rose from 85 to 120 to 140 ms | The nodes' loops went from 36 to 62 cores |
| Cutover | Two seconds with over 1% misses, and a p50 of up to 467 ms | The nodes read 1.3 GB/s from disk |

## Causes

| Cause | Found by | Change | Gain by itself |
|---|---|---|---|
| A finished index waited minutes for other sites, and its pages were reclaimed | The disk counters above | Every 10 s, a thread reads one byte of each page of the building index | Not measured: we could not reproduce the reclaim on one machine |
| An owner asked both peers for each block before embedding it: half of the backfill's calls. It also verified each served block twice. | Reading | After an empty reply it skips that peer for 0.5 s. A repair of the active version still asks. | The three loops' CPU time for a round and a build of 200,000 documents: 7.3 and 6.7 s before, 4.7 and 5.7 s after, alternated |
| Each gateway process opened a call at all 120 nodes to await their retirement, just as it repeated its searches | Reading | It waits 25 ms for the replies of further batches, which carry the same versions | 120 calls and their cancellations per process become none, if those replies reach the quorum |
| During the fence, each search created two plans, each with eight database snapshots | Reading | Both plans are cached | Two of about 0.4 ms per exchange, by the profile of a put's next search |
| Each of a cutover's control entries woke two planners of index jobs | Reading | One planner | Not measured |

With these changes, `python -m benchmarks.interference DIRECTORY migration` ran once on two sites with 1.3M documents, on four shared cores, at 100 searches/s.
No search failed. p99 was 99 ms in the round, 29 ms in the build and 21 ms in the cutover's 10 s. Two sites say little about forty.

## Wrong guesses

- **Secure aggregation's cryptography holds the GIL.** With 40 sites it takes 21 ms per sum and site, in steps of at most 9 ms, and 20 ms for the certificates. It stays in the node.
- **Releasing a retired index holds the GIL.** With `madvise` through ctypes, another thread kept 79, 94 and 73% of its speed during the release of
  2 GiB of small pages, against 78, 79 and 62%. That is within the noise, so the change was dropped.
- **A small site would show the spike.** At 700,000 documents, a 2 ms timer that sampled the loops' stacks found no callback above 2 ms of CPU time in the cutover's 10 s.
  On four shared cores, that run's slow searches were waiting for a core.

## What remains

- The backfill still passes every vector through three event loops, in blocks of 256 rows. Workers that exchanged vectors directly would need their own connections and credentials.
- One node builds a replica set's first segment while the other two wait, and each builds its own later merges.
- A search under the fence still waits for a probe's round trip, and the searches in flight are repeated.
