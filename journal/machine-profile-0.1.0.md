# The machine profile with release 0.1.0

The [`machine` profile](../docs/performance/benchmarks.md): 40 sites x 8 shards x 3 replicas and 4M documents, with 164 server processes,
their workers and the driver on one 32-core AMD EPYC (Zen 5) virtual machine with 128 GiB. All settings are defaults.
The interpreter is conda-forge's CPython 3.13, which is built with profile-guided optimisation; a plain build of 3.11 needs more CPU.
The seed is 7, and tuning used seed 1. Each row is one run. The host is shared: equal runs differed in CPU time by up to 20%, and
*stolen cores* are the mean CPU capacity that the hypervisor withheld during a run.

Other pages cover [one large site](../docs/performance/large-site.md), [separate machines](../docs/performance/consortium.md),
[the index and its peers](earlier-index-measurements.md) and [other operations](operation-times-0.1.0.md).

## Main number

**4,000 queries/s** is the highest rate at which a valid run met the p99 limit of 100 ms. The target is 3,000, with that limit also in the 10 s around
the cutover. Both runs up to 4,000 on a quiet host met both limits. **The two runs that lost over two cores to the host each missed one.**

| Queries/s | Migration | p50 / p99, ms | p99 around the cutover | p99 in the worst 10 s | CPU ms per query | Stolen cores |
|---|---|---|---|---|---|---|
| 3,000 | Yes, 191 s | 58 / **109** | 83 | 149 | 6.3 | 3.7 |
| 3,000 | Yes, 189 s | 56 / 93 | **163** | 169 | 6.2 | 2.3 |
| 3,000 | Yes, 187 s | 53 / 76 | 77 | 81 | 6.0 | 0.1 |
| **4,000** | Yes, 190 s | 54 / 88 | 83 | 112 | 5.3 | 0.0 |
| 4,500 | Yes, 193 s | 56 / **138** | **218** | 218 | 5.0 | 0.0 |
| 800 | No | 59 / 77 | | | 9.0 | 0.0 |
| 2,400 | No | 54 / 74 | | | 5.4 | 0.0 |
| 3,000 | No | 53 / 75 | | | 5.1 | 0.0 |
| 4,000 | No | 54 / 81 | | | 4.5 | 0.0 |
| 5,000 | No | 55 / **120** | | | 3.9 | 0.0 |

No query was refused, partial or timed out. At 4,000 queries/s:

| Measure | Result |
|---|---|
| Recall@10, recall@100 | 0.998, 0.998 |
| nDCG@10 | 0.63 for short queries and 0.82 for long ones. Account numbers: 0.997 in `identifier_hits`, 0.11 in `hits`. |
| Re-embedding at the largest site | 1,907 documents/s |
| Put | p50 8 ms, p99 174 ms; it waits for a paused replica |
| Acknowledgement to searchable | p99 81 ms, including the search |
| CPU ms per query | Nodes 3.4, gateways 1.4, workers 0.5 |
| Memory and disk | 33 GB of heap since the bulk load, 37 GB of disk, 325 bytes of index per document and replica |

The launcher gives the heaps huge pages, which saves 5% to 10% of the CPU time and raised a node's heap from 61 to 102 MB in one comparison.
The median includes a batch window of about 40 ms and the nodes' read interval of 15 ms, which apply only
[under load](search-path.md#batching). Much of the cost is per batch and site, so it falls per query as the rate rises. Above
about 20 busy cores, the load's bursts queue for a core, and that sets the limit.

![Latency against rate, without migration](images/rates.png)
![Latency per second through a round and a cutover in the run at 4,000 queries/s](images/cutover.png)

## Against the baseline

Three alternated runs each, with a migration, on an older 32-core EPYC without AVX-512 VNNI, with CPython 3.11 and seed 2. *Present* is commit 86cc78b.
[The journal](baseline-comparison.md) has the commits, the commands and every run.

| | Queries/s | p99, ms | p99 around the cutover | Re-embedded documents/s | Valid |
|---|---|---|---|---|---|
| Baseline, whose main number is 0 | 25 | 415, 325, 250 | 93, 77, 64 | 3,747 to 4,395 | The last two |
| Present | 1,800 | 82, 78, 79 | **214**, 82, 79 | 1,780 to 1,827 | All |
| Present, in another series | 2,200 | **Overloaded**, 79, 80 | None, 79, 81 | 1,753 to 1,781 | The last two |

The cause of the slow cutover is unknown. The overloaded run had a busy host.

## Stalls and faults

Runs of 20 to 30 s at 2,400 queries/s, which is 60% of the main number, without migration. Several followed a restart by less than a minute.

| Stalls | Hedges | p50 / p99, ms | Extra shard scans | Extra site requests |
|---|---|---|---|---|
| None | 2 | 52 / 69 | 0 | 0 |
| 1% of shard requests delayed | 2 | 52 / 69 | 1.0% | 0 |
| Nodes paused 1% of the time | 2 | 52 / 73 | 0 | 0.3% |
| Both | 2 | 54 / 74 | 1.0% | 0.3% |
| Both | 1 | 54 / 81; 153 in the worst 10 s | 1.0% | 0.4% |
| Both | 0 | 248 / 419 | 0 | 0 |
| Both, and a node killed in four sites | 2 | 53 / 75; 77 in the worst 10 s | 1.0% | 0.4% |

Without hedges, 30 of 47,971 queries were refused. No query failed in the other runs.

## Overload

The rate doubles from 4,000 to 8,000 queries/s for 10 s, and the gateways [refuse the excess](../docs/internals/search.md#admission) with 429. The target is 3,200 complete
answers per second, and a recovery within 5 s. The run gave **5,383 answers per second**, 3,820 of them within 100 ms, and recovered in **1 s**.

If searches are late before the rate rises, only the concurrency limit sheds load, and the median answer takes 0.3 to 1.5 s. If the machine cannot sustain
the base rate, it [does not recover](load-shedding.md#at-4500-queriess).

## Commands

```sh
pip install -e '.[benchmark]'
run="python -m benchmarks.run --profile machine --directory data/machine --seed 7 --load-processes 4"
$run --rate 4000                                        # a valid run; --search finds the main number
$run --rate 2400 --no-migration --stalls pauses         # also none and requests; --set max_hedges=1
$run --rate 2400 --no-migration --kill-sites 4
$run --rate 4000 --no-migration --overload 10 --load-processes 6 --stop
```
