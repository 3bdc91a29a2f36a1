# Which promise has which checker

## Problem

The [fault check](promise-check.md) grew with the features, and nobody had compared it with the whole manual since. A reader who did not open `src/` listed the promises of the brief and the manual,
and looked for a checker of each. Six groups had none, and the sharing scenario had passed with two [planted defects](share-filters.md#measurements).

## The map

Names in the middle column are those of `report.json`. Bold ones are new.

| Promises | Checker under faults | Option |
|---|---|---|
| Durability, gets, revisions, retries with one key, old and empty disks, corruption repair, full disks | `P1`, `recovery` | |
| Searchable in 30 s, or in a lease's 2.75 s | `P2` | `check --staleness` |
| Deletes, case deletions, late duplicates | `P3` | |
| One version per list, monotonic versions, committed versions, two index slots | `P4`, `P5`, `P6`, `P10` | |
| Rounds: single counts, thresholds, abstention, step limits, timeouts | `P7` | `--abstaining-sites` |
| Coverage, recall, grouping, batches | `P8`, `confirmations`, `deadlines` | `--large-k --full-recall` |
| Vectors, text, released fields and private flags stay at their site | `P9`, `policy` | |
| Terms, filters, identifiers, `matched_terms` | `conditions`, `identifiers`, `ranking` | |
| Access requests; erasure receipts | `access`; `erasure` | |
| Cursors, names, exclusions | `cursors` | `--cursors` |
| Watches | `watches` | `--watches` |
| Share filters, purposes and `default_private` in hits, counts and requests | `sharing` | `--sharing`, **`races`** |
| The same in pages and watch events; whole records and removed chunks | **`shared_lists`** | **`races`** |
| Audit: a record per request, disclosed hits and events, durable reads and changes, the chain, no text | **`audit_trail`** | **`--audit`** |
| Named tokens and their revocation | **`tokens`** | **`--tokens`** |
| Complete listings | **`listings`** | **`--listings`** |
| Backups and their restore into an empty site | **`backups`** | **`--backups`** |
| Resizing and spares; demotion; failover times | `moves`; `demotion`; `failover` | `--spares`; `--demotions` |
| Rolling upgrades, downgrades, finalisation | `upgrades` | `--upgrades`, `upgrade` |

These have tests of their own, but no independent checker under random faults:

| Promises | Tests |
|---|---|
| Restores from nothing, diverged shards, closed sites; a spare that takes over within `repair_delay_s` | `tests/backup`, `tests/placement`, `tests/process`, `tests/simulation` |
| Quotas, `send_terms`, OIDC, roles, TLS, certificates | `tests/security`, `tests/operations`, `tests/cluster` |
| Audit archives and retention; webhooks | `tests/audit`; `tests/watches` |
| The release gate, vocabulary, feedback, the steps of secure aggregation | `tests/training`, `tests/simulation` |
| Notices, limits, the loader, `screen`, CSV export, SDK, CLI, console, metrics | Their directories. Faults add little to these. |

## Decisions

| Question | Choice | Alternative, and why not |
|---|---|---|
| Which audit records must exist? | Every response's `X-Request-Id` is recorded, and the checker derives the obligations. So it works with every workload, including hedges, batches and bursts. | A small scenario of its own reaches none of those. |
| Logs of emptied and rolled-back disks | The harness copies the log of the killed process first. | Excusing them would excuse everything before the last disk fault of a site. |
| A search may skip the wait for its record after a block write of 50 ms, which no client sees | A loss needs a crash within 5 s, and at most a quarter of the kills that follow a response may lose the record of a search faster than 100 ms. With `--slow-disks`, each fsync before such a kill takes 10 ms, so that records queue. | Forbidding every loss fails on a starved machine. Excusing a loss after any slow request excuses all, because the workload always has one. |
| Is a read's record synced? SIGKILL keeps the page cache. | A read may not be faster than the delay of its process's fsyncs. | Cutting the power needs separate machines. |
| Races of share filters | Faults that hold them open: members reach only one replica, which then loses its peers; or a shard loses shard 0 for three policy changes. Each document has its own client. | More random faults: one client per group of documents was blocked by the first barrier, and sent nothing during the lease. |

## Planted defects

The features' authors wrote the patches, which were applied unread to 6b6728df. Each checker also has doctored histories in `tests/faults/test_*_checker.py`.

| Defect | Run | Result |
|---|---|---|
| None | `races --seed 1003 --duration 75 --sites 3 --shards 2 --coordinators 1` | No violation in 274,949 forbidden and 11,353 required hits |
| An overwrite under a share filter is no barrier | The same | 158 violations of `sharing`, 5 of `shared_lists` |
| A policy change does not wait for the shards' copies | The same | **Missed.** The only partition of shard 0 lasted 3 s, and no change fell into it. |
| | The same, with twice as many such partitions, of 9 s each | 1,272 and 19 violations |
| A node replies without waiting for its audit record | `run --seed 1002 --duration 200 --audit --slow-disks` | 7 of 13 kills lost a record; 254 records in all. Without the defect, 0 of 27 kills in three runs did. |

## Reviews of changed checks

| Change | Verdict |
|---|---|
| 16c03f5a, cursors and share filters | Stricter: every history that failed before still fails. |
| 6b6728df, the benchmark counts a dense answer as a miss | Stricter for latency. But such answers are no longer sampled for their scores, so any in a run without faults must be reported. |
| 7fff2420, watches allow the event of a match that starts again | **Weaker:** after an update or a flag, the check passed with or without the event. It now requires it, and no longer excuses a rewrite before a late baseline. Its author expects a replica that has installed a snapshot to fail that, because it erases overwritten versions. Five runs with 63,662 required events did not. |
