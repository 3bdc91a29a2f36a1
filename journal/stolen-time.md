# Slow runs and the host's other guests

## Problem

Several runs were slow for a minute or more with no cause in any log, and we could only suspect the shared host. The driver now reports the steal time
of `/proc/stat` for each run.

## The site profile

Three runs at 3,000 queries/s with a migration, in this order. The first two shared a cluster, and light experiments ran beside both.

| Commit | Seed | Stolen cores | p50 / p99, ms | Around the cutover | Refused | CPU ms per query |
|---|---|---|---|---|---|---|
| 99cc91d | 6 | 1.3 | 31 / 239 | 70 | 8,200, so invalid | 4.8 |
| 1945670 | 6 | 0.7 | 27 / 143 | 104 | 482 | 4.8 |
| 48fbf6a | 7 | 0.1 | 29 / 98 | 71 | 0 | 5.1 |

Steal time comes in episodes of minutes. We sampled it every 5 s during most of the first run and all of the second, and grouped their 10 s windows by it:

| Stolen cores | Windows | Median p99, ms | Windows over 100 ms |
|---|---|---|---|
| Under 0.25 | 28, 62 | 64, 74 | 1, 6 |
| 0.25 to 1 | 11, 14 | 97, 96 | 4, 7 |
| 1 to 2 | 14, 8 | 129, 128 | 12, 8 |
| Over 2 | 20, 13 | 286, 221 | 20, 13 |

So the host accounts for most of those two runs' slow queries. It does not explain why the quiet run needed 5.1 ms of CPU and had a p99 of 98 ms, against 4.4 and 81 with
seed 5 at 86cc78b. The seed, the host and the changes since may each have a part; the commits were not alternated on this profile.

## The machine profile

[machine-profile-0.1.0.md](machine-profile-0.1.0.md) has the series with seed 7 at 48fbf6a. Its three runs at 3,000 queries/s had a p99 of 109, 93 and 76 ms with 3.7, 2.3 and 0.1
stolen cores. Warm-ups of 5 to 8 s had 75 ms at 1,500 queries/s, and at 2,400 had 71 ms without stalls, 191 with one hedge and 406 with none.

The main number fell from 4,500, which had met the limit by 2 ms, to 4,000. Without steal, the CPU time per query was 7% to 13% above that of the earlier series.
[Awaiting followers](write-cost.md#commit-notices) cost about 3% of the nodes' time in alternated runs, and [the nearest lists](nearest-lists.md) nothing measurable.
The rest may be the seed or the host; the two series were not alternated.

The earlier series, with seed 6 at 86cc78b and no record of steal time:

| Queries/s | Migration | p50 / p99, ms | p99 around the cutover | p99 in the worst 10 s | CPU ms per query |
|---|---|---|---|---|---|
| 3,000 | Yes, 175 s | 53 / 75 | 72 | 88 | 5.6 |
| 3,000 | Yes, 175 s | 52 / 75 | 76 | 83 | 5.5 |
| 3,000 | Yes, 177 s | 52 / 74 | 76 | 78 | 5.4 |
| 4,000 | Yes, 183 s | 53 / 81 | 84 | 94 | 4.9 |
| **4,500** | Yes, 186 s | 54 / **98** | 94 | 157 | 4.6 |
| 800 | No | 59 / 77 | | | 8.9 |
| 2,700 | No | 53 / 75 | | | 4.9 |
| 3,000 | No | 53 / 78 | | | 4.5 |
| 4,000 | No | 52 / 74 | | | 4.0 |
| 5,000 | No | 53 / 80 | | | 3.6 |

Its stalls, at 2,700 queries/s:

| Stalls | Hedges | p50 / p99, ms | Extra shard scans | Extra site requests |
|---|---|---|---|---|
| None | 2 | 53 / 71 | 0 | 0 |
| 1% of shard requests delayed | 2 | 52 / 70 | 1.0% | 0 |
| Nodes paused 1% of the time | 2 | 52 / 74 | 0 | 0.3% |
| Both | 2 | 53 / 75 | 1.0% | 0.3% |
| Both | 1 | 55 / 138 | 1.0% | 0.5% |
| Both | 0 | 247 / 417 | 0 | 0 |
| Both, and a node killed in four sites | 2 | 53 / 75; 80 in the worst 10 s | 1.0% | 0.3% |
