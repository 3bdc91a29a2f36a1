# One large site

## Setup

The `site` profile with 8M documents instead of 30M: they take 24 GB, and the machine had about 43 GB free. Other
work ran on the same 32 cores throughout, at a load average of 10 to 36 with ours. Every cluster figure is from a
single run, with 4 gateways, both stall models and 3,000 queries/s. A node of a 3-node site searches all 8 shards
itself; a node of an 8-node site has 3 and asks its peers for the rest.

## Searches on 3 nodes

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
