# The proof at 400M documents

## Sizing

The earlier layout charged every replica set 2 ms per query, and so gave each node three vCPUs. The measurements, in ms of CPU per query and set:

| Documents per node | Measured | Of that, the scan | 0.55 + 0.75 √M | Source |
|---|---|---|---|---|
| 0.2M to 2.9M | 0.85 | | 1.24 | [40 sites](where-the-time-goes.md#40m-documents-with-a5103a66), 3,000 queries/s, of which 5.5% were shed |
| 1.2M | 1.4 | 0.9 | 1.37 | [Three sites](replica-set-cost.md#first-series), 2,000 queries/s, Zen 3 |
| 4.7M | 2.3 | 1.8 | 2.18 | The same |
| 9M | 3.05 | 2.4 | 2.8 | The same |
| About 13M | 5.3 | 3.0 | 3.25 | [One site](site-profile.md) at c413f57c and 1,000 queries/s, with ten times a consortium node's document reads and a migration |

The formula is a little below the three-site series, because the scan has become cheaper since. Its square root makes few, full nodes the cheapest layout, so the disk sets their size.

| Highest utilization of a node | vCPUs, with 71 for gateways and coordinators | |
|---|---|---|
| 90% | 623 | Even this exceeds the target of 572 |
| 70% | 755 | Two nodes of three cannot carry the peak |
| **60%** | **857** | They can, at 90% |
| 50% | 998 | A burst of twice the rate would not queue; above the limit of 900 |

The 162 nodes have three to six vCPUs each.

**Prediction, before the run.** At 3,000 queries/s the nodes use 400 vCPUs, the gateways 25 and the tunnels 45, so the limit of 300 busy cores is missed too.

| Queries/s | p50 / p99, ms | Misses |
|---|---|---|
| 300 to 1,000 | 58 / 120 | Under 0.1% |
| 2,000 | 65 / 170 | Under 0.1% |
| 3,000 | 80 / 280; in a migration 95 / 400 | 0.3% |

The tail comes from sets with a machine that loses half of its CPU time: they have 83% of their cores left, so bursts queue there. The load takes 8 minutes, and 13 until indexed. A migration at 1,000 queries/s takes 8.

## The question

Does the `consortium` profile carry 3,000 queries/s at a p99 of 100 ms, and if not, which rate does it carry, and which stage prevents more? Does it hold through four dead nodes, twice the peak rate, a power loss and a partition?

One machine cannot answer: it holds 30M documents, and 40 sites overload it at 700 queries/s. The 40M run had all sites but cheap scans, and the three-site run full nodes but no fan-out.
The tail is the product of both. The smallest cluster is the sizing guide's: 203 machines with 856 vCPUs, a driver, and a second driver in case the first one's host is busy.
The machines have 24 GB of free disk, so a node gets at most 11M documents instead of 13M, and `--max-utilization 0.62` keeps the total. The scripts were [rehearsed](faults-on-separate-machines.md) on 24 vCPUs.

A second prediction comes from `benchmarks.simulation`: with the steal of the 40M run, the sites alone have a p99 of 94 to 99 ms at 300 queries/s and 113 to 148 at 1,000. The gateway and HTTP add 8 to 12 ms.
