# Where the time goes at 400M documents

## The question for separate machines

One machine holds at most a 30M site, or 40 sites of 2M documents in all. It has shown that the hybrid scan and the cost per exchange are too high,
but three things depend on 40 full-size sites on their own machines, and default ranking has never run there:

1. Which site does a search wait for, and is that site computing, queueing, on disk or repeating a request?
2. In a load and a migration, how long is the time from 90% of the machines to the last, and why are those last?
3. Does the sizing guide's layout hold 400M documents with scored terms, in memory and on disk, through a migration?

The smallest cluster that answers them is the `consortium` profile's own, of 572 vCPUs. A rehearsal of the scripts needs eleven small machines.

**Prediction for the code before the new scan and data path.** A 10M site needs 11 to 30 ms of CPU per query on 9 vCPUs, so the consortium saturates
between 300 and 700 queries/s. At 200 queries/s, p99 is over 200 ms, and the last site is one with three nodes of about 10M documents each. A migration
takes about 15 minutes, and the same sites end it. Their page cache is too small for two versions, so they read from disk.
