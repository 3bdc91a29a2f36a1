# Power loss and partitions on separate machines

## The rehearsal

**Question.** Do the scripts for the 400M run's faults work, and does a site come back whole from a real power loss? One machine can kill processes, but keeps their page cache,
and its partitions are rules on loopback. Three sites of three machines, a coordinator and a driver are the smallest cluster in which one site loses power and another is cut off.

**Prediction for c413f57c, with 900,000 documents.** No acknowledged write is lost. The site answers again within 15 s of its restart, and the partitioned one within 5 s of the network's return.

**Result.** One run of 110 s at 300 queries/s, with both stall models and writes, on 24 vCPUs. It took 2.6 core-hours. With three sites, one missing site refuses every search.

| Fault | Outcome |
|---|---|
| One node killed, and started 28 s later | No miss |
| A site's three machines lose power, and start 10 s later | Searches were complete again 3 s after the start. All 3,018 ids with an acknowledged put or delete at that site read back right. |
| A site cut off for 15 s | Searches were complete again within a second of the network's return. |

The answer check reported two kinds of violation, and neither was the product's:

- A document of the extra writer, which the driver's history lacks, was a hit.
- One response just after the restart had dense scores. Its gateway had started before its nodes, could not read `send_terms`, and [ranked densely](bugs/send-terms-copy-never-expires.md), as the manual says.
  The benchmark ignored a response's `ranking`: it counted such a cheaper search as a success, unless it happened to be sampled. It now counts each as a miss.

[The 400M series](the-400m-proof.md#every-run) repeated all three faults at full size.
