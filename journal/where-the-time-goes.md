# Where the time goes at 400M documents

## The question for separate machines

One machine holds at most a 30M site, or 40 sites of 2M documents in all. It has shown that the hybrid scan and the cost per exchange are too high,
but three things depend on 40 full-size sites on their own machines, and default ranking has never run there:

1. Which site does a search wait for, and is that site computing, queueing, on disk or repeating a request?
2. In a load and a migration, how long is the time from 90% of the machines to the last, and why are those last?
3. Does the sizing guide's layout hold 400M documents with scored terms, in memory and on disk, through a migration?

The smallest cluster that answers them is the `consortium` profile's own, of 572 vCPUs. A rehearsal of the scripts needs eleven small machines.

**Prediction for the code before the new scan and data path.** A 10M site needs 11 to 30 ms of CPU per query on 9 vCPUs, so the consortium saturates
between 300 and 700 queries/s. At 200 queries/s, p99 is over 200 ms, and the last site is one with three nodes of about 10M documents each. A migration
takes about 15 minutes, and the same sites end it. Their page cache is too small for two versions, so they read from disk.

## Method

204 virtual machines with 570 vCPUs (AMD EPYC, Zen 4 where sampled; 4 GiB per vCPU), CPython 3.13, seed 61, both stall models, writes, and seven zones with round trips of 5, 18 and
30 ms. The machines have 24 GB of free disk, so `--max-node-documents 10200000` gave five sites twelve nodes, ten sites six and 25 sites three. A node with over 4.8M documents
has 3 vCPUs, the others 2. Seven gateways have their own machines, of 2 to 4 vCPUs. There is **one coordinator, without etcd**. Traffic passes through tunnels on the machines' own vCPUs.

**The hosts were shared and busy:** they withheld 30 to 85 vCPUs in all, against 5 to 14 in the 400M runs of release 0.1.0, and over a third of up to 25 machines. Each figure is from one run.

The documents were loaded once, with **765041ac**, which has the scan and data path of the last release. All servers then restarted with **88ad08b0**, which has the first steps of the
lexical-first scan, the direct node path and the flat fan-out, and rebuilt their term indexes. So the two builds did not alternate, and the older one ran no migration: it missed
9% of the searches at 30 queries/s without one. The series took 674 core-hours, 1.6 of them for the rehearsal.

`benchmarks.remote monitor` read each machine's /proc every second, `benchmarks.remote progress` each site's status every 4 s, and 20% to 100% of the searches were traced.
*Computing* is the servers' CPU time, with their system calls. *Sending* is the CPU time of all other programs: mostly the tunnels, but also the monitors, and the document generators in the load.

## The table

For a phase, the three times are those at which half, 90% and all of the nodes or sites had finished. For a search, they are the times at which half, 90% and all of the 40 sites had
answered, as means over the searches between the 45th and 55th percentile (typical) or the slowest 1% of those with status 200. The shares are of all vCPUs; for a phase, up to its 90%.

| Phase | Took | Limit | 50% / 90% / last | Computing / sending / disk / idle / withheld, % | What the idle ones waited for, and why the last were last |
|---|---|---|---|---|---|
| **765041ac** | | | | | |
| Load, until acknowledged | 664 s | 80 s for both rows | 442 / 577 / 664 s | 66 / 8 / 0 / 20 / 6 | More work: small sites finish early. The last site has 8.8M documents per node, and lost little to its hosts. |
| Load, until indexed | 1,168 s | | 657 / 923 / 1,168 s | After the row above: 20 / 4 / 0 / 70 / 5 | More work, repeated: each replica builds the same index. In the last 220 s, six workers used 4 vCPUs, and 502 idled. |
| Typical search at 30/s | 111 ms | 34 ms | 34 / 55 / 84 ms | 12 / 5 / 0 / 75 / 8 | The scan, 2,200 ms of CPU per query. 9% are misses. |
| Its slowest 1% | 923 ms | 34 ms | 149 / 513 / 888 ms | | More work: sites with 10M documents per node, after 3.3 attempts. |
| **88ad08b0** | | | | | |
| Typical search at 300/s | 76 ms | 34 ms | 26 / 42 / 63 ms | 9 / 7 / 0 / 73 / 10 | Waiting for one site, a different one each time. It is 26 ms away and needs 37 more, with 1.7 ms of queueing. HTTP and the gateway add 12 ms. |
| Its slowest 1% | 313 ms | 34 ms | 76 / 104 / 147 ms | | The origin, not a site: 165 ms are HTTP and the gateway. |
| Typical search at 1,000/s | 179 ms | 34 ms | 39 / 65 / 135 ms | 24 / 10 / 1 / 50 / 15 | Slower machines. A site of only 3.8M documents is last in 30%: its three machines of 2 vCPUs lose 23% to 49%, and queue. 2.7% are misses. |
| Its slowest 1% | 966 ms | 34 ms | 57 / 152 / 869 ms | | That site in 70%, and in the rest one with three of six machines that lose 27% to 44%. |
| Round, at 500/s | 45 s | 22 s | Not measured per site | 19 / 9 / 1 / 57 / 15 | Uploads to one coordinator of 2 vCPUs take 21 s. The release gate rejected the first round's model, so there were two. |
| Re-embedding | 523 s | 100 s for both rows | 192 / 339 / 523 s | 38 / 9 / 1 / 39 / 13 | The background budget: the last site's workers got 0.2 to 0.4 of their machines' 3 vCPUs. |
| Re-embedding and indexing | 837 s | | 519 / 802 / 837 s | 29 / 9 / 1 / 50 / 12 | One replica of three builds, with 0.6 to 0.8 vCPUs, while the others wait to copy. The last sites have 8.8M to 10.1M documents per node. |
| Typical search in that migration | 102 ms | 34 ms | 31 / 52 / 84 ms | 27 / 9 / 1 / 51 / 12 | As at 300/s. While nodes embed, their event loops use 62 vCPUs instead of 36, and p50 is 120 to 140 ms. |
| Its slowest 1% | 1,012 ms | 34 ms | 199 / 260 / 435 ms | | A slower machine: 575 ms are HTTP, batching and the gateway. The busiest gateway's machine lost 1.5 of 4 vCPUs, and 2.9 for 20 s. |

**The limits are calculated.** A search needs the longest round trip (30 ms), the user's (2 ms), and about 2 ms for a scan at its roofline and one sync. A document costs about 25 µs to embed, 41 µs to
index and 43 µs for its terms, measured on one core before this series. If each is done once and copied for free, a load takes 400M x 109 µs on the nodes' 543 vCPUs. A migration ends with the sites that have
1.1M documents per vCPU, where searches and tunnels leave about three quarters of the CPU. A round's limit is its measured training and evaluation, with free uploads.

## Every run

| Run | Commit | Queries/s | Seconds | p50 / p99, ms | Misses | Nodes' CPU ms per offered query | Extra site requests / scans |
|---|---|---|---|---|---|---|---|
| 1 | 765041ac | 100, with cold caches | 20 | 359 / - | 39% | 2,100 | 54% / 54% |
| 2 | 765041ac | 300 | 20 | - / - | 61% | 910 | 52% / 44% |
| 3 | 765041ac | 100 | 25 | 186 / - | 29% | 1,430 | 27% / 47% |
| 4 | 765041ac | 30, one node profiled | 40 | 112 / - | 8.9% | 2,180 | 11% / 41% |
| 5 | 88ad08b0 | 100 | 20 | 68 / 171 | 0 | 271 | 8% / 12% |
| 6 | 88ad08b0 | 300 | 20 | 72 / 207 | 0 | 199 | 6% / 11% |
| 7 | 88ad08b0 | 1,000 | 20 | 190 / - | 8.7% | 145 | 11% / 15% |
| 8 | 88ad08b0 | **500, with a migration** | 933 | 101 / 885 | 0.49% | 216, and 79 in workers | 7% / 14% |
| 9 | 88ad08b0 | 300 | 15 | 74 / 268 | 0 | 157 | 5% / 11% |
| 10 | 88ad08b0 | 1,000 | 15 | 191 / - | 2.7% | 126 | 9% / 14% |
| 11 | 88ad08b0 | 2,000 | 15 | 756 / - | 48% | 85 | 12% / 16% |
| 12 | 88ad08b0 | 3,000 | 15 | - / - | 68% | 59 | 15% / 18% |

Runs 5 to 7 had the older model, which scores every query term, and some workers were still rebuilding indexes. No response of any run broke a promise. Scores and recall were checked in
run 8 only: recall@10 was 0.9998. Of its 2,269 misses, 1,467 were the 20 s in which the busiest gateway's machine was nearly stopped. **No run meets the target, so the main number is still 0.**
Runs 11 and 12 completed about 1,000 searches per second.

## What was wrong in the prediction

- **The older code has no capacity at all, not 300 to 700 queries/s.** Its mean cost was three to five times the isolated scan's. The likely cause of the misses at 30 queries/s is that hedges repeat a
  query of about 1 s on every replica; the traces show the attempts, but not which query caused them.
- **Memory and disk sufficed.** A node of 10.1M documents ended with 14.5 GB on disk, and waiting for the disk was at most 1% of any phase.
- **vCPUs were divided by documents, but the new scan's cost hardly depends on them.** In run 10, the nodes of a site used 1.5 ms per query for 1.9M documents, 2.4 ms for 10M, 5.1 ms for 20M on six
  nodes and 8.0 ms for 29M on twelve: about 2 ms for each of the 65 sets of three replicas. So the small sites, with 2 vCPUs per node, saturated first.

The rehearsal's first run was ended by a timeout before it saved its write history, so the next one reported 42 violations, for ids of the kind that the first had written. That run proves only that the scripts work.

## What follows, by size

1. **Busy machines: less work per exchange.** 3,000 queries/s on 300 vCPUs allow about 1.2 ms per set of replicas, after gateways and workers. 44% of a node's time is on its event loop, and the kernel
   has 82 of the 194 busy vCPUs. Fewer, larger nodes save as much as a faster scan does.
2. **The tail: some machine is always slow.** The last site adds 21 ms to the 90% in a typical search, and a slow origin makes most of the slowest 1%. A second attempt helps only if a replica has spare CPU,
   and nothing helps a user whose only gateway is slow: the profile needs two gateways at busy sites, and the SDK's hedging.
3. **Waiting: a migration takes eight times its limit on half-idle machines.** Divide a build among the replicas, and let the budget use idle CPU. Move the backfill off the event loop.
4. **The cutover reads 1.3 GB/s from disk,** and two of its seconds have over 1% misses. These machines reclaim idle page cache, and most indexes had waited minutes for the last site.
5. **A load writes 6.4 TB for 1.4 TB of data,** and every replica builds its own index afterwards.

## 40M documents with a5103a66

**This is a tenth of the full size.** The remaining budget of 287 core-hours did not allow a 400M run. [The question](replica-set-cost.md#the-second-question-40-sites-with-cheap-scans) was whether the fan-out alone meets the target.
a5103a66 has native scan threads, two gateways per site with hedging between them, shared index builds, and the audit of hits.

149 machines with 424 vCPUs and a driver, seed 72, otherwise as above. Each site has three nodes of 3 vCPUs, and 14 sites have separate gateway machines. The series took 184 core-hours.
**The hosts withheld 51 to 66 vCPUs:** over a third of 18 to 27 machines, often two of one site, and 19% of the driver's machine when sampled. Each figure is from one run.

| Phase | Took | Limit | 50% / 90% / last | Computing / sending / disk / idle / withheld, % | Why the last were last |
|---|---|---|---|---|---|
| Load, until acknowledged | 156 s | 35 s with the index | 29 / 96 / 156 s, of 117 nodes | Not evaluated | Not evaluated. All sites were indexed within 235 s. |
| Typical search at 1,000/s | 78 ms | 34 ms | 25 / 41 / 60 ms | 16 / 11 / 1 / 60 / 12 | The last site is 27 ms away, and needs 1.8 attempts. HTTP and the driver add 14 ms, batching and the gateway 5. |
| Its slowest 1% | 302 ms | 34 ms | 34 / 53 / 247 ms | | One site in 90%, after 2.4 attempts and 42 ms of queueing |
| Typical search at 3,000/s | 307 ms | 34 ms | 37 / 75 / 214 ms | 29 / 13 / 1 / 41 / 16 | Slower machines: three sites are last in 60%, and two of those have a machine that loses 35% or 57%. HTTP and the starved driver add 68 ms. |
| Its slowest 1% | 1,221 ms | 34 ms | 78 / 177 / 660 ms | | The same three sites in 90% |
| Round, at 1,000/s | 46 s | 22 s | Not measured per site | 18 / 11 / 1 / 54 / 16 | Not measured. A round without searches or delays took 21 to 24 s. |
| Re-embedding | 78 s | 28 s for both rows | 16 / 51 / 78 s | 31 / 11 / 1 / 42 / 15 | Slower machines: two of the last site's lose 47% and 55% |
| Re-embedding and indexing | 203 s | | 47 / 104 / 203 s | 26 / 11 / 1 / 48 / 14 | A slower machine. In the last 99 s, the busiest worker had 0.65 vCPUs, on the last site's machine that lost 58%, while its peers lost 7% and 22%. |
| Typical search in that migration | 94 ms | 34 ms | 27 / 45 / 71 ms | 21 / 11 / 1 / 51 / 15 | A different site each time, after 1.9 attempts |
| Its slowest 1% | 546 ms | 34 ms | 37 / 85 / 430 ms | | That last site in 55%, after 105 ms of queueing |

The limits of the load and the migration are those of the largest site, with 2.9M documents on 9 vCPUs.

| Queries/s | Seconds | p50 / p99, ms | Misses | Nodes' CPU ms per query | Gateways' | Driver's send lag at p99, ms |
|---|---|---|---|---|---|---|
| 300 | 15 | 76 / 191 | 0 | 90 | 14 | 25 |
| 1,000 | 15 | 77 / 269 | 0.05% | 56 | 10 | 17 |
| 2,000 | 15 | 234 / - | 4.7% | 42 | 8.5 | 60 |
| 3,000 | 15 | 289 / - | 5.5% | 34 | 6.9 | 68 |
| **1,000, with a migration** | 252 | 94 / 479 | 0.46% | 62, and 16 in workers | 11 | 19 |

No response broke a promise. Scores and recall were checked in the last run: recall@10 was 0.9995. Nearly all misses were partial answers that listed a site as overloaded. **No run meets the target.**

### What stands in the way

1. **Slow machines, in the tail.** At 3,000 queries/s the servers used only 123 vCPUs and 41% idled, and 90% of the sites had answered a typical search after 75 ms. The rest is the wait for a few sites whose hosts withhold CPU.
   Such a site sheds load, although one of its machines is often intact. Untried: weighting routes by each node's measured capacity, and moving a build off a slow machine.
2. **A second attempt is the normal case.** With both stall models, nearly every search waits for a hedge at some site: the last answers 19 ms after the 90%, even at 1,000 queries/s. A p50 of 60 ms needs that gap halved.
3. **One kind of query, at full size.** A rare term with one frequent word takes [45 to 55 ms at 9M documents per node](replica-set-cost.md#first-series). It has since become only 1.35 times cheaper.
   It repeats the vector search up to three times; one search that is restricted to the queued candidates is untried.
4. **The measurement.** The driver's machine added 14 to 68 ms to a typical search, with HTTP. A run needs a driver whose host withholds nothing.
