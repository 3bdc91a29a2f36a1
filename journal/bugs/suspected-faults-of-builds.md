# Small faults of builds

**Found by** a tester, mostly by reading.

| Suspicion | Outcome | Test |
|---|---|---|
| The removal of a retired index races with a job's temporary file | Fixed: it repeats until the directory is gone. An erasure could fail in the same way. | `tests/node/test_late_site.py` |
| A hung encoder child is replaced only at its call's timeout, 85 minutes for 1,024 texts | Fixed: it is killed after two minutes without CPU time, like a worker. | `tests/encoder/test_process.py` |
| A retired index keeps the active one from being built | [Fixed](late-site-builds.md#disk-space) | `tests/node/test_late_site.py` |
| A joining bank counts as a dropout until the coordinators know it | Left. Members must require the threshold of their own file, or a coordinator could lower it. The manual now says so. | |
| The first round can start during a load, because counts are rounded | Left. Waiting for the next rounded count takes two thirds of the load's time again, and the early round already has `first_round_document_count` documents. | |
| A paused worker writes vectors into an index that a restore has replaced | Not run. Only the node writes checksums, and scans verify them, so that should cost a repair and no wrong score. | |
| A spare's term index took 4 of its takeover's 5.5 minutes | Not changed. It gets one thread per four cores, which protects a gateway on that machine. | |
| A purge never copies a peer's segment | Not attempted. It costs time on a slow machine, and a receipt would then depend on a peer's file. | |
| A third backbone evicts the active one's features after a rollback | Not attempted. They are computed again; a fix changes the effect of a log entry. | |
