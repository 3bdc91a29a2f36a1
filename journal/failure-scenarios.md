# Failure scenarios on real processes

## Problem

The simulators check the state machines, but not the wiring between them: files, restarts, workers and index
slots. Each scenario below has broken a comparable system. It has a process test unless a unit or simulation test
covers it exactly.

Faults come from signals, file edits and resource limits. Where that is not enough, a `sitecustomize` module patches
the test cluster's processes, so the product has no test switches. Searches bypass the SDK, whose retries and
`min_version` would hide a violation.

## Scenarios

Files without a directory are in `tests/process/`. Test names are abbreviated.

| Scenario | Test |
|---|---|
| P1 to P3; P4 to P10 | `test_document_promises.py`; `test_consortium_promises.py`, named after each promise |
| Delete or edit between the backfill's read and its write | `test_builds.py`: `edits_and_deletes_overtake` |
| Incomplete build with equal document counts | The same test; `rollout/test_readiness.py`: `equal_document_counts` |
| Writes during a build, before activation and after it | `test_builds.py`: `writes_during_the_build` |
| A replica misses a delete and its peers stall | `p3_replica_that_missed_a_delete` |
| The second copy returns empty or old while the first is down | `p1_shard_waits_for_the_only_replica` |
| The leader dies during a delete | `p3_delete_whose_leader_dies`; `simulation/test_shard_log_scenarios.py`: `retried_delete_waits` |
| A recovering shard holds the only match | `p8_site_whose_only_match` |
| An attempt rescued by a hedge counts as covered | `p8_missing_sites_are_listed` |
| A 60 s freeze; a threefold slowdown for 10 s | `test_endurance.py`: `stalls_fail_no_request` |
| Other weights under a known version | `p6_site_refuses_other_weights` |
| An update is resent after a lost reply | `training/test_round_driver.py`: `lost_replies_in_every_phase` |
| An update is resent after a failover or in the next round | `training/test_secure_aggregation.py`: `sum_refuses`; `p7_rounds_end` |
| NaN in an update; no training pairs | `training/test_round_driver.py`: `sites_with_nan`, `round_without_pairs` |
| A third of the sites drop out | `training/test_secure_aggregation.py`: `a_third_of_the_sites` |
| Ten rounds outpace the builds | `test_endurance.py`: `versions_advance_on_two_indexes` |
| Memory and disk over 50 rounds | `test_endurance.py`: `memory_and_disk_stay_flat` |
| A late site catches up across versions | `p10_late_site` |
| Each row is embedded once; rate limit; resumption; rollback | `test_builds.py` |
| Refill by snapshot on 3 and 8 nodes; one replica; one and two sites | `test_topologies.py` |
| Corrupt files and a full disk | `test_damage.py` |
| Bad configuration files | `test_configuration.py` |
| The check fails without deduplication | `p3_check_detects_disabled_deduplication` |
| The checks fail without leases, barriers, recovery, fsync or the retirement wait | `simulation/test_shard_log_*.py`, `simulation/test_rollout_simulation.py` |

## Defects found

| Found by | Defect |
|---|---|
| Review | Late damage to databases and vectors, and the lost index slots: [corruption-repair.md](corruption-repair.md) |
| Review | A shard's only replica assigned row numbers again after losing its log tail, and kept the old vectors. |
| Review | `python -m tenbridge.node` ended with a traceback on a bad configuration file. |
| Test | Port 99999 was accepted, and the process started without an error. |
| Test | The launcher took a node that was restarting itself for dead: during `execve` its environment reads as empty. |
| Test | Retired indexes stayed mapped: see below. |

One expectation was wrong. The P5 test first required a late site to catch up while the coordinator was down. It
learns the record from the other sites, but not the weights, because a site serves other sites only searches and
access requests. The test now checks that the late gateway never answers under the old version in that state.

## Measurements

All on a shared 32-core machine, with 8 search clients and one writer on a site of three nodes. No request failed.

| Fault | Median / p99 before (ms) | During | After | Site hedges / queries |
|---|---|---|---|---|
| One node frozen for 60 s | 2.8 / 18 | 2.5 / 47 | 2.3 / 20 | 17 / 9,819 |
| All nodes paused for 40 of every 60 ms, for 10 s | 3.0 / 20 | 19 / 60 | 4.4 / 42 | 64 / 1,546 |

The 50 rounds ran on three sites of 5,000 documents. Measuring the data directories alone would have shown nothing:
they stayed at 4.8 to 5.0 MiB per node without the model archive. But reference cycles through the backfill's
tracebacks kept closed indexes alive, and with them the mappings of their deleted files.

| Node of the first site, round 10 to round 50 | Anonymous memory (MiB) | Mapped data files |
|---|---|---|
| Before | 52-60 to 86-98 | 18-21, rising to as many as 84 |
| The backfill keeps no index in a variable | 43-49 to 53-60 | 6 throughout |
| A failed remote call also raises a new exception object, which forms no cycle | 43-45 to 48-50 | Within the test's limit |

Other changes to the search path landed between the first two rows. About 0.12 MiB per round remained, in
RocksDB's write buffer, because each control entry rewrote the list of manifests ([round-cost.md](round-cost.md)).
