# The local launcher

Tests and benchmarks kill, pause, wipe and restart processes while other clusters start on the same machine.
A launcher that loses a port or signals a wrong pid looks like a product failure. All timings below come from
a shared 32-core machine with a load average between 50 and 115, so they are upper bounds.

## One provisioning path

The launcher provisions each site as a separate organisation with its own CA, through the code behind
`tenbridge provision`. One shared test CA would be simpler, but no test would then cover the rule that a CA
is trusted for its own name only. The cost is small: `cluster up --sites 40` used 3.7 s of CPU in the launcher,
for 41 authorities, 161 kits, 161 process starts and the polling.

That run took 24.8 s. The processes were started within 4.5 s, including one fsynced `cluster.json` after
each, and had used 239 s of CPU when it returned: their own start-up dominates. They held 13.3 GiB (PSS).
`cluster down` took 1.5 s.

## Ports

| Option | Problem |
|---|---|
| Bind port 0 and reuse the number | The port is ephemeral. Any outgoing connection can take it while its process is stopped. |
| Random free ports below the ephemeral range | Another cluster sees the port of a stopped process as free. |
| Reservation files in a shared directory | State outside the cluster's directory, which goes stale. |
| **Blocks of 32, taken if any port is bound or in TIME_WAIT** | Chosen |

Only the last was built. Running processes protect their stopped neighbours, and an abstract Unix socket locks
the block until they listen. The remaining gap is a cluster that is completely down for over a minute: a new
cluster then picks a given one of the 704 blocks with probability 1/704, and the restart names the taken port.

## Recognising our processes

A pid plus its start time identifies a group leader, but not the worker that a killed node leaves behind.
A marker in the environment is inherited, so it identifies both, also after a reboot. A process counts as
exited only when its last thread is gone: the main thread can be a zombie while others still hold the store's lock.

## etcd with an old directory

etcd 3.4.23, restarted from a copy of its directory taken a few entries earlier, panics with
`tocommit(25) is out of range [lastIndex(21)]`. So `cluster start` removes the member, adds it again and starts
it empty, for both empty and old directories. It does so only while the other members serve linearizable
reads, and for an old directory only after etcd has exited. Replacing on every restart would be simpler, but
it would discard a good log, and cannot work without a quorum.

## Shard placement

A stalled node's load moves to the nodes that share its shards. For 8 shards x 3 replicas:

| Nodes | Round-robin: most shards shared by two nodes, fewest peers of a node | After swaps |
|---|---|---|
| 4 | 4, 3 | 4, 3 |
| 6 | 4, 2 | 2, 5 |
| 8 | 2, 4 | 1, 6 |
| 12 | 2, 2 | 1, 4 |
| 24 | 1, 2 | 1, 2 |

With 6 or 12 nodes, round-robin splits the site into isolated groups of three. A cyclic pattern (s, s+1, s+3)
fits only as many nodes as shards. Seeded swaps that never increase the overlap work for every node count, in at
most 26 ms for the counts above. The placement is stored in the site's entry, and provisioning refuses to change it.
Node counts that are a multiple of the replica count now get groups with equal shards instead
([consortium-runs.md](consortium-runs.md)).
