# What a replica set costs on separate machines

## The question

At 400M documents a set of three replicas cost about 2 ms of CPU per query, whatever it held ([where the time goes](where-the-time-goes.md)). On one 32-core machine the same
exchange costs 0.45 to 0.65 ms without its scan. One machine cannot show where the rest goes: it has no network device, no tunnel and no idle vCPU to wake.

1. Does a site of three 3-vCPU machines carry 3,000 queries/s, and with which tail?
2. How does a node's CPU divide into kernel, Python, scans and tunnels there?

Every site serves every query, so a site's cost does not depend on the number of sites. The smallest cluster that answers both has three sites, of 18M documents on six nodes,
4.7M and 1.2M: 20 machines with 67 vCPUs, and a driver. It cannot show the wait for the slowest of 40 sites, nor batches from 80 gateways.

**Prediction for 17d1d26e.** A set costs 1.1 ms per query at 1.2M documents and 1.9 ms at 9M, a third of it in the kernel. All sites carry 3,000 queries/s, and p99 is about 120 ms.
