# Power loss and partitions on separate machines

## The rehearsal

**Question.** Do the scripts for the 400M run's faults work, and does a site come back whole from a real power loss? One machine can kill processes, but keeps their page cache,
and its partitions are rules on loopback. Three sites of three machines, a coordinator and a driver are the smallest cluster in which one site loses power and another is cut off.

**Prediction for c413f57c, with 900,000 documents.** No acknowledged write is lost. The site answers again within 15 s of its restart, and the partitioned one within 5 s of the network's return.
