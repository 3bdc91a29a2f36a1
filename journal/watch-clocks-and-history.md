# Watches without wall clocks, and the history of a match

A bank that answers late must say which of its matches began after a watch's creation. That needs one order of the creation, the bank's puts and its policy changes.

## The clock

| Option | Why not |
|---|---|
| Wall clocks | One step of one node's clock reorders puts. The guarantees say that clocks need not agree. |
| The bank's log positions | They order one shard only, and nothing relates them to a creation that the bank did not hear of |
| Treat all matches of a late baseline as new | Up to 50,000 false events per watch |
| A clock in each shard's log | Shards without writes drift apart, and a policy change is in shard 0 |
| **One steady time per site** | |

These were rejected by reasoning. The steady time starts at the median of the nodes' wall clocks, and then follows the fastest monotonic clock. The nodes exchange it every 5 s, so they differ by
10 ms at the largest permitted drift, plus a message's delay. A node saves its offset with the host's boot id. A wall clock only measures the downtime when all nodes of a site reboot together.

The poller converts between two sites' times with intervals: a reply that was sent at `s` and received at `r` bounds the offset by both. Readings intersect, widened by the drift, so a late reply changes nothing.
It uses the bound that dates a creation early. An error can then give an event for a document that started to match during the creation, and cannot lose one.

## The history

A known match gives an event only on evidence that a write has ended it: a tombstone, or a version that fails both under the policy of its time and under the last one that showed its predecessor.
The bank reports when the record next matched, by a put or a policy. A version whose predecessor or put is no longer stored has ended the match if it failed during all of its known lifetime.
Shard 0 keeps the last 64 changes of share filters and released fields for that.

The first version keyed the cache of long walks by the query itself, which is not hashable, and treated up to seven rows after a rescan's known range as known. The process tests showed both.

A tester broke the first rule, "it fails under the policy of its time, and its predecessor does not", in five ways, three of them new against 0.2.0:

| Case | Mistake |
|---|---|
| An edit during the creation lost the later event | I reported the time of the end. A put has its time before it commits, so a baseline can hold the version before it. |
| An edit while a filter hid the document | Both versions failed under that filter, so neither counted as the end |
| A write hid it, and a wider filter revealed it | The current version was never judged |
| A late baseline reported rewritten old matches | A version from before the watch was judged under the policy of its own put |
| A rewrite under a hiding filter, in a large shard | A version with an expired put was judged under the policy of its successor |

`tests/watches/test_history.py` and two tests of `test_watches.py` have these cases. The same tester showed that a poller kept its role if the other gateways had met an earlier outage of that bank. A bank's answer now clears that memory.

## Runs

| Run | Watches | Events (required) | Wrong |
|---|---:|---:|---|
| `--watches --erasures --skewed-clocks --seed 11 --duration 120 --sites 3`, under the first rule | 119 | 8,943 (6,266) | None |
| The same with `--seed 12 --duration 240 --spares 2 --audit` and 94 resizes, under the second rule | 226 | 29,360 (21,354) | None |
| A tester's load of 500 s with kills, pauses, partitions, policy changes and clock steps, under the first rule | 172 | 1,108 | 3, probably from an erasure that a clock step started |
| The same without such steps | 168 | 1,095 | None |
| The same from 0.2.0, with 29 upgrades and downgrades, and the finalisation | 155 | 1,015 | None |

The checkers of documents, searches and training need the usual workload, so a watch run has eight of the fault check's checkers.

## What remains

- **An erasure before the next poll** removes the evidence. No fix is possible for an erasure with a receipt or a deadline: a history in which the middle version matched, and one in which it did not, must leave the same bytes,
  or the erased text could be tested by guessing. The bank cannot evaluate the watches earlier, because it may not have received them. The same holds once a version has expired, after 131,072 further rows of its shard.
- An erasure that nobody has requested, also one that a move or a clock step starts, could spare young versions. That was not tried: a pass's mark says that all rows up to it are erased, and the deadline relies on that.
- An old match that a policy hides when a late baseline is taken gives one event when it is revealed.
- A bank that joins later gives no event for the documents that it had before a watch's creation. A fix needs each watch's members in the log, and a limit for the events of a broad watch. It was not tried.
