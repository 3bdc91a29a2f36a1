# Which scans run in the event loop, and what an exchange still costs

This continues [native-scan-threads.md](native-scan-threads.md).

## Problem

An exchange cost 0.62 of c6df0b5 without its scan, and half was required. On nodes whose cores are busy with scans, we also suspected the scheduler: a reply needs four wake-ups, and each can wait 2.8 ms for a scan's time slice.

## Where the time goes

`py-spy` gave shares that did not add up, so a signal on each thread's CPU clock recorded the Python stack every 0.5 ms, including the time in the kernel.
With the stub at 1,500 exchanges/s and [urgent audit blocks](audit-waits.md), on a busy Xeon:

| Part | µs per exchange |
|---|---|
| Wake-ups and reads, for two messages | 77 |
| Decrypting, framing and decoding | 144 |
| Encrypting and sending | 52 |
| Audit: the record, and about half a block, of which the sync and the writes are 66 | 165 |
| Admission, plan, estimates and reply | 110 |
| Holding and discarding backups, without their messages | 35 |
| Shard hedges, identifiers and the rest | About 60 |

**Backups are half of the messages, but not half of the cost.** Without any, an exchange took 623 and 359 µs at 1,500 and 4,500/s instead of 651 and 379, in one run each.
No part is large enough: half of c6df0b5 needs a quarter less, which would take a native transport and a native audit writer together. Neither was built.

## Each variant by itself

`benchmarks.node_load --seed 11 --documents 1200000 --stub-megabytes 0 --puts 10 --duration 5`, with two cores per node, on an AMD EPYC that ran four such sites side by side. A temporary patch added
100 searches/s through the site's own gateway, so that nodes also read documents. Three runs; 2,000 exchanges/s is the site's capacity.

| Variant | p99 at 1,000/s, ms | CPU with the scans, µs | p50 at 2,000/s, ms | p99 at 2,000/s |
|---|---|---|---|---|
| Scans of up to 1 ms in the loop, as before | 28, 32, 34 | 2,943, 3,148, 3,338 | 38, 47, 63 | 163, 164, 229 |
| **No scan in the loop** (`set_loop_scan_limit`) | 24, 30, 27 | 2,926, 3,009, 3,064 | **17, 22, 27** | 103, 105, 195 |
| Slices of 0.3 ms for all Python threads (`set_thread_slices=0.0003=0`) | 26, 29, 38 | 3,062, 3,074, 3,143 | 30, 45, 45 | 138, 199, 195 |
| The same for the loop and the audit thread only | 25, 25, 40 | 2,976, 3,179, 3,219 | 33, 45, 59 | 137, 155, 214 |
| Slices of 20 ms for the scan threads (`set_thread_slices=0=0.02`) | 24, 29, 40 | 2,948, 3,234, 3,400 | 34, 50, 56 | 191, 188, 179 |
| The loop gets the GIL sooner than scan threads (`prefer_loop_at_gil=0.00005=0.001`) | 27, 33, 37 | 3,060, 3,232, 3,286 | 32, 47, 62 | 154, 264, 235 |
| That, and slices of 0.3 ms | 23, 43, 34 | 2,945, 3,294, 3,360 | 25, 47, 48 | 120, 177, 233 |
| An audit interval of 10 ms | 29, 33, 38 | 3,109, 3,034, 3,192 | 25, 36, 35 | 115, 190, 163 |

**The scheduler was the wrong guess.** Only the second row is clear, and we had included it as a control. Its scans took 6% to 12% less time. A real query can take ten times its estimate; in the loop it is then
abandoned after 2 ms and repeated in a thread, while every other reply waits. The stub, whose cost is constant, had hidden that. The longer audit interval helps only at capacity, and adds 3 ms to the last reply at half of it.

Smaller nodes, with one core each at 1,200 exchanges/s, in two runs on the busy Xeon. Cells are the CPU per exchange with the scans in µs, and the p99 in ms.

| Documents | Up to 1 ms in the loop | A lower limit | None in the loop |
|---|---|---|---|
| 300,000; the lower limit is 0.4 ms per batch | 1,616, 1,583; 29, 29 | 1,482, 1,559; 29, 20 | 1,563, 1,500; 20, 18 |
| 50,000; it is **0.2 ms per query** | 1,597, 1,395; 23, 28 | 1,570, 1,398; 24, 19 | 1,345, 1,394; 15, 22 |

So the loop now takes only queries that are expected to need under 0.2 ms, a tenth of its time limit. **No measured size gains from scans in the loop.** Removing them altogether is probably right,
but sites below 50,000 documents and 120 nodes on shared cores were not measured.

## Result

9bd1d550 against c6df0b5, alternated, on the EPYC with four benchmarks side by side. The host withheld 0.5 to 1.4 cores. [The manual](../docs/performance/search-path.md#one-sites-nodes) has the main rows; these are the others.
The recall of the real scans was 0.999.

| | c6df0b5 | 9bd1d550 |
|---|---|---|
| Stub at 4,500/s: CPU per exchange, µs | 542, 508, 457 | 458, 467, 464 |
| Its refusals, % | 8, 9, 14 | 11, 36, 2 |
| Real scans at 1,500/s: CPU without the scans, µs. The old build is saturated, which lowers its cost. | 952, 1,034, 946 | 768, 980, 863 |
| Real scans at 4,500/s: p99.9 of the answered, ms | 850, 792, 852 | 295, 321, 206 |
| One core per node: answered queries at 3,800 exchanges/s | 1,659, 1,089, 1,343 | 4,486, 4,529, 7,057 |
| At 15,000/s. The other benchmarks had ended by then, so this overstates the goodput. | 1,996, 1,468, 1,457 | 5,119, 4,972, 7,925 |

Side by side was a mistake for the latency at 4,500/s: the event loops are about 80% busy at that rate even alone. It was repeated alone on the busy Xeon, with 50,000 documents:

| Alternated runs | c6df0b5 | Now |
|---|---|---|
| Stub of 1 MB at 1,500/s: CPU, µs | 1,028, 1,169, 1,111 | 762, 728, 866 |
| Stub of 1 MB at 4,500/s: p99.9, ms | 176, 225, 120 | **314, 309, 470**, with 2% to 20% refused |
| Stub of 0.6 MB, which takes the intended 0.2 ms, at a load average of 13, 30 and 52 | 32, 213, 229 | 18, 140, 60 |
| The same again, at a load average of 12 to 20 | 81, 50, 91 | 19, 54, 20 |
| Its CPU per exchange, µs | 596, 597, 613 | 433, 474, 450 |
| Real scans in those runs: p99.9 of the answered, ms | 712, 733, 658 | 28, 36, 30 |

**With the 1 MB stub, the new build is worse than the old.** That stub takes 0.14 to 0.17 ms per query on this machine, so its estimate crosses the new limit. It cannot run in the native threads, and falls back to Python threads
through an exception, which no real plain scan does. In single runs, the p99.9 was 119 ms with the new limit, 38 ms with the old one, 35 ms at c413f57c, and 72 ms with real scans. A native stub would settle it.

**Missed:** half of the CPU per exchange (0.60 on the EPYC, 0.69 on the Xeon). A p99.9 of 40 ms at 4,500/s held only in the last series, with real scans and in two of three runs with the lighter stub.
We chose both that stub and that quieter time after the first series had failed.

**Goodput** holds with real scans: at 14,000 exchanges/s, nodes of one core answered 6,751, 5,774 and 5,518 queries/s, and 5,947 in the windows of 2,900 exchanges/s between them, whose p99 was already 59 to 100 ms.
An earlier run gave 5,157 at 13,000/s, against a peak of 5,604. Nothing was changed for it. The earlier 62% with a stub stands, since a refusal costs about a tenth of such an exchange.
