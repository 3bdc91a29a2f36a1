# A node's catch-up starved the gateway on its machine

**Found by** a [stress test](../restarts-under-load.md): beside an emptied node, a gateway refused searches from two thirds of its capacity.

**Cause.** The scheduler shares the cores per thread. The node has many busy threads, and the gateway one event loop, which every search of its bank needs. The node's budgets see only the node's own queues.

**Fix.** A gateway's systemd unit has `CPUWeight=1000`, ten times a node's. It takes at most a core per process. Pacing the catch-up further was rejected, because writes may depend on it.

**Measured** with a niceness of -10 instead, which has about that weight, since the test machine runs no systemd: `benchmarks.interference DIR capacity replacement --documents 200000 --cores-per-node 0`,
on four cores of a machine with a load average of 90, at two thirds of 694 searches/s, alternated.

| The gateway's weight | p50, ms | p99, ms | Catch-up, s |
|---|---|---|---|
| Equal | 21, 40, 16 | 388, 466, 136 | 31, 39, 32 |
| Tenfold | 12, 13, 15 | 49, 94, 75 | 29, 30, 37 |

No run refused a search, so these show the queue that precedes refusals. The local launcher sets no weights.

**Cost.** An overloaded gateway takes its cores from a node on the same machine. Installed units need to be written again.

**Test.** `test_gateway_outweighs_a_node_on_its_machine` in `tests/cluster/test_unit_files.py` checks only the unit.
