# Retiring a version without a search outage

## Problem

A gateway may release the new version only after enough sites have retired the old one. The first design
retired it with one barrier entry in shard 0. A replica that applies the entry refuses the old version at
once, but the barrier is acknowledged only when every replica has applied it or lost its lease. With one
replica dead, neither version can be served for up to a lease duration (2.5 s), which is longer than the
default query timeout (1 s). We found this on paper, from the requirement that no search fails while one
replica of every shard is down.

## Options

1. **Shorter leases.** The gap shrinks but stays, and leases lapse during elections.
2. **Keep serving the old version until the barrier is acknowledged.** The acknowledgement then proves
   nothing, because the live replicas are still serving.
3. **Two entries.** A *fence* barrier says that a lease no longer suffices for the old version: each search
   must first confirm the log with a peer. The old version stays available during the barrier's wait. Once
   the fence is acknowledged, the *record* entry follows.

## Why 3 is safe

After the fence is acknowledged, every replica that can answer has applied it. A search under the old version
that starts after the record commits therefore probes one peer; that peer or the replica itself holds the
record, so the replica applies it and refuses. Hence "some replica has applied the record" implies "the site
has retired the old version", and replies need no separate acknowledgement flag.

The cost is one round trip inside the site per batch, between the two entries only.
