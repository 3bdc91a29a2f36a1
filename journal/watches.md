# Watches

## The problem

An analyst had to repeat a search to learn that another bank had added a case. A watch must give exactly one event for each document that *starts*
to match, through crashes, restores and outages, and must stay at the asking bank. Two things are hard: knowing that a document matched before, although
its old text is erased, and knowing what "before" means at a bank that was unreachable.

## Options

Only the last was built. The others failed on a requirement, not on a measurement.

| Option | Why not |
|---|---|
| Repeat each search, and compare the hits | Costs one search per watch and interval, however idle the bank is. Top k hides matches. It needs a model version, so it stops at cutovers. |
| Percolate at the watched bank when a put is applied | Puts other banks' state in every shard's log, and their matching on the write path |
| Only keep each overwritten text, and compare old with new | Doubles the cost of an overwrite. An erasure, or a restore that renumbers rows, takes the old text away, and gives false events. |
| **Poll new rows, and keep the set of known records at the asking bank** | |

The set holds a digest of each record that matched at the creation (the *baseline*), and of each that has had an event. Recording a match is then idempotent,
and **positions are only an optimisation**. That one property replaces several mechanisms. A new poller, a restored shard, another shard count, a widened share
filter and a newly released field all simply scan again from an earlier row or from row 0.

## Decisions

- **A gateway polls, not shard 0's leader.** I first designed it on the leader, which needs no election. But nodes need not reach other banks' nodes, and do not
  follow their placements. So the log holds a session id, and refuses the updates of a replaced poller.
- **One position per site and purpose, not per watch.** A watch may join only if the position is not ahead of its baseline. Baselines and polls alternate in one task, and a join
  rewinds to the position at the baseline's start. Watches without a purpose have their own position, so that `require_purpose` delays only them.
- **Positions are encrypted** under the site id. Row numbers would show a bank's size and its rate of private writes. The key also covers the released fields and the share
  filter, so a policy change invalidates the position, which is the rescan that it needs.
- **Each put logs its time.** A bank that answers late splits its matches by that time. The poller converts the creation time with the offset of the bank's last reply,
  so the banks' clocks need not agree. A first version counted from 0.25 s after the creation for every bank. Writing the checker showed that a slow but healthy bank then
  gives an event for a rewrite *during* the creation. Now the leader records which banks were failing, and waits 0.5 s for those and 4 s for the others. The threshold follows that wait.
- **Quota:** one query per new watch, and one per reply with matches. Charging every poll would have used 60 queries a minute of an idle bank's quota.
- **Watched nodes cache pages of 256 watches by digest.** A name is 8 KB of hashes, so 3,000 names would be 24 MB per poll.
- **One native probe per page** rules out watches, and `RowMatcher` decides the rest. The pages' name tables are joined, so names take one call too.

## Measurements

`python -m benchmarks.watches`, 7,000 accounts and 3,000 names, one node with 8 shards, on a machine with a load average of 25 to 45. One run each. CPU seconds of the watched node:

| Phase | 10,000 documents, without / with watches | 1M documents | Median and longest delay at 1M |
|---|---:|---:|---|
| 20 s idle | 0.11 / 0.19 | 0.16 / 0.19 | |
| 20 s of 20 puts/s | 1.02 / 3.86 | 0.97 / 3.63 | 0.7 s, 1.2 s |
| A load of 20,000 with 1,000 matches | 1.85 / 3.92 | 1.77 / 3.55 | 1.2 s, 2.6 s |
| Creating the watches, 8 at a time | 28 in 67 s | 51 in 70 s | |

The corpus does not matter. But a poll that finds any new row in all shards costs 0.14 s, also if it finds only 20 rows: that part follows the number of watches.
Looking up the new rows' keys in the watches instead would win at 20 rows. I estimated no gain from about 200, which 20 puts/s reach in the 10 s interval of 40 members, and did not build it.
The poll interval grows with the members, so a site gets four polls a second. Forty members with 10,000 such watches each would take about 0.6 cores and, on each
node that scans, about 2 GB, which is the limit of its cache. That is extrapolated.

With twelve idle sites of one node, a node took 0.48% of a core without watches, and 1.25% once every site watched all. A gateway took 0.16% and 0.38%.

The worst gap between the interfaces was `tenbridge watch events`: 1.1 to 1.3 s for 1,000 events, of which half was the table's layout. Plain lines take 0.48 s, which is the command's start-up.

After a crash of the watched node with 1M documents, an event took 9 s, and the node used 21 CPU seconds, which include its restart.

## Faults

In `python -m tests.faults run DIR --watches`, the checker requires an event only if the document certainly did not match during the creation, and still matches at the end.
It also checks that a status of `current` is true.

| Options | Faults | Watches | Events (required) | Median and longest delay | Violations |
|---|---:|---:|---:|---|---|
| `--seed 1 --duration 150 --sites 3` | 26 | 172 | 15,873 (11,440) | 0.9 s, 14 s | None |
| `--seed 2 --duration 240 --sites 3 --spares 2 --slow-disks --gateway-processes 2`: 96 resizes, 31 active versions | 33 | 243 | 33,920 (22,728) | 0.9 s, 43 s beside faults of 40 s | None |
| `--seed 3 --duration 240 --sites 4 --shards 4 --demotions` | 35 | 343 | 70,857 (47,294) | 0.9 s, 13 s | None |
| `--seed 4 --duration 300 --sites 3 --spares 2 --gateway-processes 2 --demotions`, on the final code | 38 | 357 | 71,103 (48,882) | 0.9 s, 11 s | None |

The first three ran with a status bound of 10 s. I then raised it to 12 s, because a poll may read under a lease, which no run had shown.
The second run's logs held an unrelated crash: a gateway took the routes for its hits' documents from its configured entry, and could not start once a resize had removed a listed node.

Found while building, none by a fault run:

- An idle poller waited at shard 0's former leader, so a site's first watch could wait 20 s. Every replica now wakes it.
- A late duplicate of a lane's update dropped its matches with its outdated position. Only the position is dropped now.
- A poll of several pages counted as a check of the time of its last page, so a backlog could show as `current`.
- The SDK's restore sends only the state keys that it knows, so the first test of a restore lost every watch.

## Matches that stop and start again

**Problem.** The set of known records cannot tell a rewrite from a new start. An old match that was resolved and reopened never gave an event, and a bank that answered late gave one for every rewritten old match.
Both need the text that a put has replaced. I had rejected keeping it, for its cost and because erasure removes it.

| Option | Why not |
|---|---|
| Report the records that stop matching | The watched bank would need every baseline, and a stop and a start between two polls stay invisible |
| Evaluate the dead rows in the term index | It has no word order for names, and a merge drops those rows at any time |
| Store the added words of each overwrite | Reads and tokenises the old text on the write path, and misses excluded terms and filters |
| Move the old record to a history key | One read per overwritten row, on the event loop |
| **Delete the old record later** | |

These were rejected by reasoning. A put now leaves the replaced records where they are, and writes one entry with its time and their rows. The put 131,072 rows later deletes both, and so does any erasure.
Only the export and `read_live_records` had relied on a dead row having no record. A scan follows a match back through its versions, each in a term index of its own, so `RowMatcher` still decides every match.
It returns the time of the put that began the match. The asking bank compares that with the time of its baseline, so recording a match is still idempotent, and positions are still only an optimisation.

- **Times, not revisions,** because revisions reveal a bank's size. A baseline's time is at least that of each shard's last put, so a leader's fast clock gives no false event.
- **An unknown history counts as unchanged.** The other choice would give an event for every rewritten old match at each scan from row 0.
- A baseline of several steps ended with the rows of its first. An old match that was rewritten between two steps was in none of them, and gave a false event. It now ends with the last row of one snapshot.

`--seed 1 --duration 100 --sites 3` passed with 4,500 required events. My change of the checker only allowed the new events. Its review made it require them, and five further runs passed with 63,662.
So did `--seed 3606 --duration 200 --sites 3 --spares 2 --gateway-processes 2` on the final code, with 18,413.

## Plain searches beside watches

`python -m benchmarks.watch_interference --documents 100000 --node-cores 8`: two banks with 10,000 watches of each other, 20 puts/s each and 100 searches/s, in alternating windows of 15 s. The machine had a load average of 20 to 60.

| Per node | Cores, suspended | Cores, polling | p50 ms, suspended / polling | p99 ms, suspended / polling |
|---|---|---|---|---|
| Before | 0.24, 0.26, 0.25 | 0.37, 0.41, 0.41 | 9.4, 10.4, 14.4 / 9.3, 11.2, 11.6 | 35, 32, 66 / 24, 42, 50 |
| After | 0.28, 0.25, 0.25 | 0.32, 0.31, 0.31 | 12.3, 9.4, 8.8 / 14.6, 9.6, 9.1 | 39, 24, 23 / 48, 42, 30 |
| After, six pairs of 12 s with 50,000 documents | 0.23 to 0.25 | 0.28 to 0.31 | 9.5 to 13.2 / 9.8 to 13.3 | 22 to 99 / 20 to 105 |

The second row looks like a slower tail, and the third was run to check that. Its medians over the windows are 10.8 / 11.2 ms for p50, and 35 / 36 ms for p99. In it, the event loop took 13.2% of a core
without polls and 14.1% with them. The rest is the watch thread, whose native calls release the GIL. An idle machine, and nodes that are short of cores, were not measured.

The gap was CPU: scanning 3 new rows of a shard took 14 ms. Each page built its filter of name hashes in every call, and probed segments that held mostly older rows.
Keeping the filter, and indexing up to 16 new rows by themselves, gives 4.4 ms. With the filter alone, 250 rows take 13 ms instead of 19. A longer interval for many watches would have saved as much, for later events.

## Left

- An erasure [waits for the next polls](bugs/erasure-precedes-watch-poll.md), but removes the evidence that a delayed watch needs. That is a known issue.
- A share filter or released field that hides an old match and shows it again gives no event.

## Polling as implemented

Shard 0 of the asking bank replicates its watches and events, so they follow its moves and [backups](../docs/how-to/backup.md). `backup restore` imports them with shard 0,
unless that shard has had watches of its own. Events after the backup come again, with their former `event_id`. [Erasure](../docs/how-to/erasure.md) removes a deleted watch.

One gateway, the *poller*, asks each bank for the matches among its new rows: every second, or every 0.25 s per member, up to 15 s. Another gateway takes over after 8 s.
A new watch first gets each bank's existing matches, whose digests the log keeps with those of its events. So a scan can be repeated without a second event, as
all are after a restore or a change of the watched bank's policy. [Clocks and the history of a match](watch-clocks-and-history.md) have their own page.

Of a watch, the watched bank stores only [audit records](../docs/how-to/access-control.md#audit). See [what it learns](../docs/reference/security.md#what-each-party-learns).
