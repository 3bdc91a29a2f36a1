# Threads for searches that read documents

**Problem.** With phrase checks off the event loop, one batch of 64 phrase searches still delayed every bank's ordinary
searches. Sixteen threads each read and decoded documents under the GIL, and the event loop queued behind them.

Three sites on one 32-core machine, one with 1,000 documents of 256 KiB; 40 ordinary searches/s at each site, in four windows
of 3 s with one batch each. The load average was 41 to 47, so the figures are indicative, and do not separate the GIL from a lack of cores.

| Threads per node | p99 of the ordinary searches, by site and window | Refused |
|---|---|---|
| 16 | 243 to 589 ms | 2 of 1,440 |
| 2 | 34 to 101 ms | 0 |

| Option | Verdict |
|---|---|
| Two threads for all long searches | The measured variant. It also limits filters and large k, whose scans need no GIL. |
| A semaphore around each read | Not built: a waiting thread holds its job, which loses the order by service time and the deadline |
| Two threads of their own for phrases and groups | Chosen. Their scans get two cores per node too; that throughput was not measured. |
