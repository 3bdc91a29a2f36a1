# Share filters, purposes and the private default

## Problem

A document was shared with every unblocked member or with none. A member must learn nothing about a document that its filter hides, from hits, counts,
notices, cursors, watches or access requests, and a search under a filter should cost what a plain one does.

## Decisions

| Question | Chosen | Not chosen, and why. None of these was built. |
|---|---|---|
| Where does a search apply the filter? | It replaces the scan's liveness bitmaps, as `private` does. Everything after that, including features that were written later, sees only those rows. | A further clause of the selection: counts of field kinds and possible matches start from the unselected rows, and each search would read the filter's postings and leave the short scan path. |
| What is cached? | One bitmap per term segment and filter, and their intersection with the live rows per view | One bitmap per shard that grows with the rows. A scan of an older snapshot would miss a row that was overwritten meanwhile, because merged segments drop dead rows. |
| How does a put know the policy? | Each shard's log has a copy of `default_private` and the filters. The gateway acknowledges a change after all shards have it, and leaders adopt a restored policy unasked. | Asking shard 0 for each put adds a round trip, and stops writes while it is down. The node's cached policy is the default one after a restart. |
| Access requests | The shard ends them in the entry that changes the policy or the metadata | Masking them when they are read: a later delete would show through, and a relaxed filter would reopen an ended request. |
| Two copies of the policy after a loss | A member gets the list of both filters | Blocking the member hides more than either copy did. One merged filter cannot hold two conditions on one field. |
| `PATCH` | Replaces all filters, as for `released_fields`. `policy share` reads, changes and writes with `if_revision`. | Merging by member, as for quotas, would keep a forgotten exemption from `"*"`. |
| Purposes in a batch | The gateway puts queries without one last, and a node serves the prefix, as it does for a quota | Separate batches would double the exchanges of mixed traffic at every site, also without this policy. |

Under any filter, an overwrite is a barrier, since new metadata can hide the document. Single documents are matched by indexing them, so that an access request
and a search cannot disagree. Training ignores filters, as it ignores blocks: the model goes to all members.

## Wrong first versions

- Gateways reported their copy's `default_private` with the log positions, to cover puts between a loss and the policy's return. A test showed that a shard refuses writes
  until `accept-loss` or a restore anyway. Those two now reinstate the policy first, and the report was removed.
- The access request store held a bound method of its shard. That cycle kept RocksDB's lock after the shard was dropped.
- The first fault scenario could end before any document was older than the 30 s that a put may take to be searchable. Its checker refused such runs, three of three, for
  having no required hit. The workload now runs as long as the usual one, and ends with an unfiltered search of every site.

## Measurements

A member's search at 1M documents took 10.4 ms without a filter, 6.6 ms with half shared and 12.7 ms with 1% shared, on a busy machine, so the differences are noise.
The first search under a new filter that passes everything took 16.9 ms. [operation-times.md](../docs/performance/operation-times.md) has the method.

`tests.faults run --sharing`, with three sites:

| Options | Hits that had to be absent | Hits that had to be present | Access requests and reads | Violations |
|---|---|---|---|---|
| `--unprivileged --seed 1 --duration 90 --shards 2 --nodes-per-site 4` | 43,514 | 8,910 | 1,012 | 0 |
| `--slow-disks --seed 2 --duration 200 --shards 3 --nodes-per-site 5` | 92,261 | 25,645 | 2,233 | 0 |

A run of 150 s with the second row's options also passed with two defects put in on purpose: no barrier for overwrites, and no wait for the shards' copies. Their windows are milliseconds
unless a fault falls on them. So `tests/sharing` forces both.
