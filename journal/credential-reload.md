# Changing credentials and members without a restart

## Problem

Processes read certificates and the consortium file only at start. A renewal kept the key, nothing could be revoked,
and only `provision install` protected a bank from a consortium file that altered its entry.

## Decisions

**Reload, not restart.** Re-executing on SIGHUP would be simplest, but a restarted replica waits for both of its peers,
so a revocation would be impossible while one node is down. Only the coordinator restarts its service, and only when
its members, settings or clients change; that fails a running round.

**A bank's own entry overrides the consortium file.** Refusing a file with a different entry would also be safe, but
then a bank's revocation would wait for the operator. Revoked serials are part of the entry, so they need no second
channel and no expiring CRL. The cost: other members learn of a revocation only from a new consortium file, and HTTPS
clients and etcd never do.

**Connections are replaced in steps.** An open connection keeps the certificate of its handshake. If it stayed, a
later revocation would close all of a gateway's connections to a site at once. So a process with a new certificate
reconnects to one node of each site every 0.5 s, and ordinary failover covers each gap. Opening the new connection
before closing the old one would also cover a one-node site, but needs two live connections per channel. Not built.

**The order of a membership change matters.** Coverage is counted over the signed record's members, so gateways must
know a bank before the coordinator adds it, and keep it until the coordinator has removed it.

## What went wrong

The first version of the site-wide `train` field defaulted to true and was written to every kit. The test of node
replacement showed that this undid a manual opt-out. A field that the description omits now changes nothing.

## Figures

`pytest tests/operations -rP`: two sites of three nodes, `min_coverage` 1, searches and writes at every gateway, no
retry of an HTTP error. The 32-core machine was shared; the range is over up to three runs.

| Operation | Failed requests | Slowest search |
|---|---|---|
| New keys for all processes of a site, reloaded at once | 0 | 73 to 117 ms |
| Revocation of a gateway's certificate | 0 | 20 to 296 ms |
| Rotation of a site's and the operator's authority, and a round | 0 | 212 ms |
| A third bank joins and leaves, with a round and three rollbacks | 0 | 392 ms |
| Rolling restart of all 11 processes, with failover between two gateways per site | 0 of 5,547 to 8,404 | 95 to 494 ms |

| | Small | Large |
|---|---|---|
| A reload blocks the event loop for | 6 ms (3 sites of 3 nodes) | 96 ms (40 sites of 24 nodes), 72 ms of it to load the files |
| A scrape of a gateway's `/metrics` | 7 ms, 16 kB (3 nodes) | 15 ms, 37 kB (24 nodes) |
