# The black-box check of the guarantees

## Problem

The simulators share their authors' assumptions with the code, and contain no RocksDB, TLS, etcd or kernel.
`tests/faults` was written from the specification and `docs/` alone, and uses only HTTPS, the CLI, signals and files.

## Decisions

| Question | Choice | Alternative, and why not |
|---|---|---|
| Which write did a hit return? Other sites' hits have no text. | Every put has its own text, and the recomputed score identifies it. One computation serves P2, P3, P4, P8 and P10. | A write number in released metadata: P9 could no longer require empty metadata. |
| Writes with an unknown outcome | Retry with the same key until acknowledged. The write's interval ends at the first acknowledgement, so a late duplicate that takes effect is a violation. | Abandoning them: such a write may take effect at any later time, which excuses a revived document. |
| Order of concurrent writes | A regular register per id, plus real-time order of revisions | A linearizability search: searches may be stale for 30 s anyway. |
| Would mixed versions show? | Measured in each run: the share of cutovers at which sampled scores move by more than twice the tolerance. Uploads with permuted weights keep training from converging. | Assuming it: 5 of 43 changes of weights in run 4 moved no sampled score that far. |
| Recognising a leak | Texts and queries end in a per-site string of punctuation, which the encoder ignores. Each pattern is also looked for at its own site, as a control. | A marker word: it changes the vector, and a query may legitimately be stored at the asking site. |
| Partitions | One network namespace. Each process has its own group id, which nftables turns into a connection mark. | TCP relays: they need other addresses than `cluster up` writes, and cannot drop packets in one direction. |

## Runs

The local machine had 32 cores and a load average of 30 to 80 from other work, except during part of run 7.

| | Run | Result |
|---|---|---|
| 1 | `run --seed 1 --duration 60` | No violation; 10 faults, 6 cutovers |
| 2 | Separate machines, 35 s without faults, as a rehearsal | No violation; 7 cutovers |
| 3 | `pytest tests/faults` on 2 cores | Passed in 69 s |
| 4 | `run --seed 2 --duration 1800` at 0a483c1, stopped after 7 min | **Failed** `recovery`: 2 exits without a fault, an error of the harness (below). P1 to P10 held in the 6 min that were checked; 44 cutovers. |
| 5 | `failover --sites 3 --shards 8 --duration 140` at d9dd2e2 | No violation. Longest put per trial: 0.21, 0.19, 0.24, 0.23, 0.19 s. Longest delete: 2.48, 2.68, 2.59, 2.72, 2.69 s. Coordinator: 3.40, 3.08, 3.42, 2.91, 3.79 s. |
| 6 | Separate machines, `observe --seed 3 --duration 960` at 0a483c1 | No violation; 116 cutovers, 80 of 90 rounds committed, 52,423 gets. Two gaps (below). |
| 7 | `run --seed 2 --duration 1800` at d9dd2e2 | No violation; 267 faults, 230 cutovers, 200 of 227 rounds committed, 123,364 gets. Mixing would have shown at 189 of 219 changes of weights. Checking took 4 min and 2.3 GB. One gap (below). |
| 8 | Control outside the fault model: all three replicas of a site rolled back together | Detected, as it must be: 436 violations of P1, 58 of P2, 653 of P3 and 9 of P8 |
| 9 | 80 s of kills and of two new faults, corrupt document stores and weights, with 30,000 documents per site | No violation. Only 2 of 8 store corruptions found a table file to damage. |
| 10 | `run --seed 4 --duration 400` at caa9464, with the two new faults in the schedule | No violation; 57 faults, 35 cutovers |
| 11 | `pytest tests/faults` at caa9464 | Passed in 66 s |
| 12 | 50 s of coordinator crashes during retirements only, at caa9464 | No violation; 6 crashes, 13 cutovers |
| 13 | `run --seed 2 --duration 1800` at 81528dd | No violation; 175 cutovers, 126,551 searches answered of 129,754 |
| 14 | `run --seed 3 --duration 330` at 87161bc | No violation; 29 cutovers |
| 15 | 40 s on one core, as a rehearsal of the extended check | **Failed** `progress`: one site answered 105 searches of the required 119 (below). P1 to P10 held. |
| 17 | `run --seed 5 --duration 600 --min-cutovers 5 --sites 12 --nodes-per-site 3 --shards 2 --documents 3000 --writers 1 --searchers 4` at e843eb3 | No violation; 115 faults, 23 cutovers, 152,775 searches answered of 155,369, 2,409,503 scores, 12,939 private hits at their own site. A double count would have shown in 17 of 26 committed rounds. All cores were busy, and profiles of four nodes and a gateway showed paced reads. |
| 18 | `run --seed 6 --duration 360 --min-cutovers 3 --sites 3 --nodes-per-site 3 --shards 2 --documents 25000` at e64cf54 | No violation; 65 faults, 11 cutovers, 20,489 searches answered of 21,085. The logs show 73 copied segments. A double count would have shown in all 34 committed rounds. |
| 19 | `run --seed 3` at e843eb3 | Interrupted, without a result |
| 20 | `run --seed 4 --duration 900` at df324b5 | No violation; 70 cutovers |
| 21 | `run --seed 5 --duration 420` at 122d258 | No violation; 48 cutovers |

Runs 22 to 34 each had a virtual machine to itself. **Runs 31 and 32 failed** `progress`, and **run 34 failed** `recovery` (below).
No run had another violation, and runs 22 to 33 had none of P2 or P8 with a staleness bound of 2.75 s. Searches include the bursts, of which a gateway refuses a part.

| | Options | Commit | Cores | Faults | Cutovers | Searches answered |
|---|---|---|---|---|---|---|
| 22 | `run --seed 11 --duration 600` | b5800c2 | 5 | 104 | 42 | 57,359 of 59,342 |
| 23 | `run --seed 12 --duration 600 --sites 3 --nodes-per-site 6` | b5800c2 | 6 | 131 | 54 | 49,939 of 54,539 |
| 24 | `run --seed 13 --duration 600 --sites 7 --nodes-per-site 3 --shards 2 --documents 3000 --writers 1 --searchers 5` | b5800c2 | 8 | 123 | 45 | 138,532 of 142,560 |
| 25 | `failover --sites 3 --shards 8 --duration 140` | e0a5424 | 5 | 10 | 26 | 11,790 of 11,792 |
| 26 | `run --seed 14 --duration 330 --sites 3 --nodes-per-site 3 --shards 2 --documents 25000` | e0a5424 | 5 | 70 | 12 | 25,636 of 28,146 |
| 27 | `run --seed 15 --duration 600 --sites 3 --nodes-per-site 6 --shards 8 --searchers 8` | e0a5424 | 8 | 102 | 58 | 104,415 of 111,992 |
| 28 | `run --seed 16 --duration 540 --sites 6 --nodes-per-site 6 --shards 2 --documents 3000 --writers 1 --searchers 9` | e0a5424 | 8 | 86 | 43 | 172,506 of 181,706 |
| 29 | `run --seed 17 --duration 600 --sites 3 --nodes-per-site 6 --searchers 6` | 3264edf | 8 | 116 | 51 | 87,844 of 90,851 |
| 30 | `run --seed 18 --duration 540 --sites 8 --nodes-per-site 3 --shards 2 --documents 3000 --writers 1 --searchers 6` | 3264edf | 8 | 110 | 32 | 166,368 of 170,282 |
| 31 | `run --seed 7 --duration 1800 --min-cutovers 20` | 3264edf | 8 | 339 | 154 | 178,473 of 191,880 |
| 32 | `run --seed 8 --duration 600 --sites 12 --nodes-per-site 3 --shards 2 --documents 3000 --writers 1 --searchers 4` | 3264edf | 8 | 110 | 33 | 183,120 of 187,862 |
| 33 | `failover --sites 3 --shards 8 --duration 140` | 3264edf | 8 | 10 | 14 | 11,712 of 11,714 |
| 34 | As run 32, after the fix | 10ee5fa | 8 | 103 | 30 | 171,053 of 174,519 |

Run 23 predates d02d501, so its gateways may have stopped asking shard groups after the first disconnection. In
run 29, a gateway's profile showed replies from shard groups and late document reads. Nothing outside a node shows
whether own searches joined other sites' scans; the runs with many sites only meet the documented conditions.

## Review after merged batches, shared segments and the new step

The documentation was read again for new behaviour, and the tests that changed with it were compared with their
earlier versions.

| New behaviour | Gap in the check | Change |
|---|---|---|
| One scan serves several gateways' batches | Another query's hits or text already fail P4. But no document was private, so a query that ran with another caller's rights would have passed. | Each site has 200 private documents. They must be hits at their own site, and never at another. |
| A node reads the documents of only some hits | An own hit without text passed, and `k` was at most 30. | Own hits need their text and its metadata. One search in 20 has `k=100`. |
| Paced reads from 133 batches/s | The default workload sends under 100 searches/s. | `--searchers` and `--writers`; run 17 |
| Nodes copy segments | Never reached: 4 nodes with 4 shards have no equal shards, and 4,000 documents are too few. | Run 18 |
| Cutovers in turn, and without a refilling node | None: P5 and P8 do not depend on the order of adoption. | |
| No row grows beyond norm 1.2 | Not checked | Checked in every round |

**P7 had become weaker.** An update that is added twice leaves a mask in the sum, which the bound of 20 on the
step's norm was there to show. The new step clips each row to 0.35, so with the harness's 4,096 rows the norm is at most 22.4
and the new bound of 32 cannot fail. The added test for equal row changes needs 99% of the rows within 5% of the
largest change, and the limit on a row's growth shortens the changes of trained rows. We simulated the documented
step on uniform noise in all, half or 64 of the rows of a real run's versions 1, 3 and 9. That test found 1 of the 9
masks. Two checks were added:

- No 48 consecutive rows change by more than 0.3. This finds all 9. A real first round changes 47% of the rows that
  much, and later rounds under 1%.
- A model's `document_count` is 0.9 times its base's plus the contributors' samples, and is not clipped. It grew by
  6,144 in each of 8 rounds of three sites, so one more update shows even without a mask. The figure
  `rounds_with_detectable_double_count` says in how many rounds it would have.

**Corruption tests.** 843526d gave the put and delete cases new fixtures, because ids are no longer read from RocksDB;
442d1a3 changed no test. The assertions were the same, but the put became a repeat of known keys, so no test overwrote
documents in a damaged database any more. That case is back. Every error must now mark the database, and every write
that succeeds must have the right result; neither was required before.

**The late site in the P5 test.** Dropping the expectation that it catches up without a coordinator does not weaken
P5, and sites may not call each other for weights. It is an exception to "searches and writes continue while the
coordinator is down", so `docs/reference/guarantees.md` now states it. The test accepted any error of the late gateway. It now
requires a 503, no older version in the status, working gets and deletes, and answers from the other gateways that
list the site as missing.

## Review after late document reads, delayed sockets and shard groups

| Promise in the documentation | Gap in the check | Change |
|---|---|---|
| Own hits carry the text of the revision that was scored, though it is read after the merge | A write rarely fell between the scan and the read. | A quarter of the overwrites and deletes race with a search for the old text. Some searches have `timeout_ms=300`, which returns the documents with the hits. |
| A private put is acknowledged when no replica can return the shared revision | No document changed its flag. | 40 ids per site switch. Another site's hit must match a shared write that no acknowledged private put has hidden. |
| Own searches join other sites' scans unless the site has private documents | Every site had some, so no run reached that path. | Every second site gets its first private document during the run, or never. |
| `identifier_hits` | No query had an identifier. | 15% of the texts have one. That list is scored like `hits`, and may omit nothing. |
| The answer is sent before `timeout_ms`, though requests and replies wait in sockets | Not checked | At a site without a fault, every search is answered and `took_ms` is within 1 s of the timeout. At least half of those that wait for another site are on time. |
| A 429 has no effect; 429 and 503 carry `Retry-After` | No run overloaded a gateway. | Bursts of 832 searches, and both are checked. |
| A lease read sees entries older than 2.75 s, though commits are announced later | P2 allows 30 s. | `check --staleness 2.75` |
| Gateways ask shard groups directly | Four nodes form no groups. | Runs 27 to 29 |
| Nodes that catch up are avoided, and idle processes poll less | None: the scores, the minimum rates and the recovery stage cover them. | |

**The bursts weakened two checks at first.** Their answers alone would have met the minimum search rate, so batch
entries no longer count towards it. And the recovery stage waited for the next burst's timer: runs 22 to 24 report 39 to
72 s of recovery, against 5 to 14 s in runs 26 to 28.

**Run 25** showed puts of up to 2.62 s, against 0.24 s in run 5. Those were private puts, which wait for the dead
replica's lease; the others took at most 0.18 s. They are now reported separately, under the same limit.

## Review after halved requests and score floors

P1 to P10 still match the specification. `docs/internals/search.md` had new promises that no run reached.

| Promise in the documentation | Gap in the check | Change |
|---|---|---|
| Among 16 or more sites, a search with `k` of 64 or more asks each for half, and no list is truncated | No run had 16 sites, and every topic was spread evenly over the sites. | `--large-k`: groups of four overlapping searches with `k` of 64 to 128 and no `timeout_ms`. Each site has 36 to 150 similar documents, which 2.5% of these queries match. Above 4%, the gateway would stop halving. |
| The same, and a shard's hedge skips only rows below the k-th score | `exact` turns halving off, and other searches needed only a mean recall of 0.95. | `--full-recall` sets `recall_target=1`, and one omission fails the run. Such a run searches no segments. |
| The own site's documents are read after the merge | Few own hits per list | 40% of those queries match the own site's documents, and 30% race with a write to them. |

Each run had a virtual machine of 8 cores to itself. Runs 35 to 37 also passed with `--staleness 2.75`.

| | Options | Commit | Faults | Cutovers | Searches answered | Result |
|---|---|---|---|---|---|---|
| 35 | As run 32, with `--min-cutovers 5` | 0ed6074 | 113 | 33 | 182,922 of 187,591 | No violation |
| 36 | `run --seed 19 --duration 480 --min-cutovers 5 --sites 16 --nodes-per-site 3 --shards 2 --documents 1000 --writers 1 --searchers 1 --large-k --full-recall` | 0ed6074 | 72 | 20 | 111,478 of 113,249 | No violation; **a defect in a log** (below) |
| 37 | `run --seed 20 --duration 360 --min-cutovers 5 --sites 4 --nodes-per-site 6 --shards 8 --large-k --full-recall` | 0ed6074 | 64 | 24 | 53,552 of 56,535 | No violation |
| 38 | As run 31 | 0ed6074 | 342 | 141 | 172,455 of 184,415 | No violation |
| 39 | As run 35 | 10bbd08 | 113 | 30 | 185,231 of 189,599 | No violation |
| 40 | As run 36 | 10bbd08 | 73 | 22 | 112,536 of 113,787 | No violation |
| 41 | As run 31 | 10bbd08 | 356 | 151 | 174,596 of 186,377 | No violation |
| 42 | As run 36 | 8f43377 | 71 | 14 | 96,838 of 99,250 | No violation |
| 43 | As run 26 | 8f43377 | 71 | 13 | 25,137 of 27,479 | No violation; 68 copied segments |
| 44 | As run 31 | 8f43377 | 339 | 144 | 176,872 of 190,516 | No violation; 119 of 184 rounds committed |

Runs 39 to 41 repeat the check because a review had changed the repetition of halved searches, and the later ones because
8f43377 fixed the defect of run 36. Apart from that defect, the logged errors all name a full disk or a corrupt database.

Run 36 had 957 lists in which one site held more than half of `k`. Two controls show what that is worth:

- **Halving was on.** One site's audit log had a second attempt for 323 of 326 such searches, against 6% of the other
  searches with a large `k`.
- **Truncation would show.** In 645 recorded `hits` lists, each site was cut to half of `k` and the list was refilled with the next best
  documents. The checker found omissions in 586. It cannot see one within the score tolerance or with a concurrent write.

Run 40 had 1,010 such lists, and a second attempt for 339 of 341 against 0.8%. Run 42 had 866; the controls were not repeated.

Only 5 of run 36's 35 rounds committed, and 3 of run 40's 31, so they say little about P7. With 80 servers on 8 cores, training in run 36 took
up to 14 s, and a rollback, an upload or a coordinator's crash usually came first. In run 42 only the round after healing committed, and
its training took 0.34 s. Under load, the logs show 10 rounds that lacked sites in `train`, and 2 that needed 13.5 s for it and then lacked sites in `mask`.

## Review after the postponed cleanup of a cutover

P1 to P10 still match the specification, and `tests/faults` is unchanged since 8f43377. On a busy machine, a node now saves a
cutover's record and closes the retired index 0.5 to 1.5 s late. A crash in that interval is the new risk, for P4, P5, P8 and P10.

All runs are at 86cc78b, and each was made once. Runs 45 to 49 each had a virtual machine of 8 cores to itself. The last column is
the share of seconds in which more than 3 cores were busy, which is the condition for postponing.

| | Options | Faults | Cutovers | Rounds committed | Searches answered | Result | Busy |
|---|---|---|---|---|---|---|---|
| 45 | As run 31 | 343 | 137 | 122 of 189 | 173,246 of 184,946 | No violation | 69% |
| 46 | As run 35 | 112 | 36 | 27 of 55 | 188,118 of 191,775 | No violation | 100% |
| 47 | As run 36 | 72 | 13 | 1 of 30 | 99,340 of 101,524 | No violation; 858 lists that halving would truncate | 100% |
| 48 | As run 37 | 61 | 16 | 9 of 25 | 51,697 of 54,392 | No violation | 91% |
| 49 | As run 26 | 75 | 9 | 24 of 37 | 24,546 of 27,170 | No violation; 70 copied segments | 8% |
| 50 | Separate machines, `observe --seed 3 --duration 960 --min-cutovers 20` | Below | 93 | 82 of 95 | 73,811 of 79,853 | No violation | |

Runs 48 and 49 had fewer cutovers than runs 37 and 43, which had 24 and 13. The cause was not examined.

**The seeded faults hardly test the new interval.** Of 61 faults that killed nodes at once (`kill_process`, `kill_two_nodes`,
`restart_site`) in runs 45 to 49, 2 began within 1 s after the first answer under a new version. Hosts of 1 or 2 cores, as in run 6,
never postpone. So run 50 was arranged for it:

- Two sites had hosts of 4 cores with three busy loops each. The third had 2 cores per host and no such load, as a control.
- A script on the hosts searched at the site's gateway every 30 ms. It sent SIGSTOP to the host's servers 0.1 s after the version
  had changed, and read `record.msgpack`. A power loss followed. These searches are not in the history.
- That was done 11 times: to one host twice, to a site five times, and to all sites four times. In the 10 that included busy hosts, the
  saved record was **older than the served version at all 38 stops of a busy host**. It was current at all 15 stops of the others.
- Once the coordinators also lost power and stayed down for 30 s. Once the two busy sites, which suffice for the minimum coverage,
  restarted while partitioned for 20 s from the third site and the coordinators. No version went backward.

Run 50 also had 3 other power losses, 8 partitions, 3 pauses, 25 s of 3% packet loss, clock steps of 1 and 3 h in both directions, and
3 destroyed hosts: two of sites and one with a coordinator and an etcd member. No server exited without a fault.

**Logs.** Every error and traceback in runs 45 to 49 names a full disk or a corrupt database, and run 50 has none. The most frequent
warning apart from heartbeats is `embed block` failing, because the node has no index for the digest (822 times in run 45) or no source
delivered the weights (752). In run 47, 14 embed jobs found no weights file; all were for versions that a later one had superseded.

## Terms, filters and access requests

Until here, no run sent any of these. They are added to the earlier workload, whose rates, limits and seeds are unchanged.

| Question | Choice | Alternative, and why not |
|---|---|---|
| Which fields does a hit have? | A checksum of the text selects one of 64 sets of fields, so the score identifies them too. | Random fields: a filter would be evaluated for every row of every search, instead of 64 times. |
| Which sites release fields? | Every fourth, before the first document. One field stays unreleased. | All: a site with released fields never shares a scan between its own and other sites' searches, so that path would go untested. |
| May a search with conditions omit a document? | No: up to 50,000 selected rows are documented as scanned exactly. A site filter alone selects no rows, so those searches have a mean recall of their own. | The mean recall for all: one lost segment of the term index would pass. |
| Expected state of an access request | One client per request, which retries each operation until it is answered. The documented transitions then give one sequence of states, and reads at any time are compared with its intervals. | Concurrent approvers and writers: the checker would have to search their orders. |
| How fresh must a read be? | Content must be absent as soon as a denial, change or delete is acknowledged. A state may be 30 s old, and older-than-latest reads are counted. | The latest state always: the documentation does not promise it. |
| Minimum counts | A run of 300 s or more needs hits for terms and for a filter, and released content, all during faults. | The same in the 45 s run: it could fail by chance on a loaded machine. |

The new requests count for no earlier minimum: not for the success rates, the share of timely answers, the cutovers, the probes or
the mean recall. Each access request starts with a put and a search for its text. The figure `searches_after_put`
says how often that search missed the put, which P2 allows.

Rehearsals at f83a9c3, before puts waited for their followers:

| | Run | Result |
|---|---|---|
| 51 | The run of `pytest tests/faults`: twice on 4 shared cores, 6 times on 2 cores, and 6 times on 2 cores with two busy loops | No violation |
| 52 | Separate machines of 1 core, `observe --seed 22 --duration 200`, with a power loss of all sites and a one-way partition | No violation |
| 53 | `run --seed 21 --duration 600 --min-cutovers 5` on 8 cores | **Failed** P2 once (below). 661 access requests, 3,107 searches with terms or fields. A search after a put missed it 84 of 159 times without a fault. |

Two separate reviews corrected the separation of the new searches. At first they helped to reach the minimums of cutovers and probes, and lowered the recall
with their omissions but not their hits. The fix for that (ef8a76b) left those omissions unchecked, until they got their own mean.

The whole check then ran at 1945670, which fixed the defect of run 53, and at 48fbf6a, which added one more change to the C code. Each run was made once per commit.
The verdict is the first one. **Every P8 violation in it is the refusal with a site filter described below.**

| | Options | Commit | Faults | Cutovers | Rounds committed | Searches answered | Verdict |
|---|---|---|---|---|---|---|---|
| 54 | As run 53 | 1945670 | 101 | 46 | 38 of 56 | 61,928 of 65,575 | No violation |
| 55 | As run 31 | 1945670 | 336 | 125 | 112 of 180 | 185,790 of 199,633 | **Failed** P8 once |
| 56 | As run 35 | 1945670 | 112 | 38 | 34 of 57 | 192,511 of 196,898 | **Failed** P8 once |
| 57 | As run 36 | 1945670 | 72 | 17 | 1 of 35 | 113,733 of 116,196 | No violation |
| 58 | As run 37 | 1945670 | 58 | 16 | 12 of 28 | 56,893 of 60,138 | No violation |
| 59 | As run 26 | 1945670 | 70 | 8 | 20 of 32 | 28,824 of 31,492 | No violation; 49 copied segments |
| 60 | As run 25 | 1945670 | 10 | 20 | 12 of 15 | 13,302 of 13,305 | No violation; puts at most 0.37 s |
| 61 | As run 50 | 1945670 | Below | 83 | 74 of 84 | 77,583 of 83,748 | **Failed** P8 7 times |
| 62 | As run 53 | 48fbf6a | 103 | 49 | 45 of 65 | 58,929 of 62,975 | No violation |
| 63 | As run 31 | 48fbf6a | 333 | 118 | 104 of 175 | 183,814 of 196,796 | **Failed** P8 twice |
| 64 | As run 35 | 48fbf6a | 107 | 30 | 17 of 44 | 175,109 of 180,005 | **Failed** P8 once |
| 65 | As run 36 | 48fbf6a | 72 | 23 | 1 of 29 | 100,736 of 103,487 | No violation |
| 66 | As run 37 | 48fbf6a | 56 | 12 | 8 of 27 | 54,160 of 56,208 | **Failed** P8 once |
| 67 | As run 26 | 48fbf6a | 70 | 16 | 23 of 35 | 29,348 of 32,420 | No violation; 91 copied segments |
| 68 | As run 25 | 48fbf6a | 10 | 19 | 17 of 19 | 13,361 of 13,363 | No violation; puts at most 0.34 s |
| 69 | As run 50 | 48fbf6a | Below | 87 | 80 of 96 | 78,794 of 84,549 | **Failed** P8 4 times |
| 70 | As run 51: 12 times on 2 cores with a busy loop | 48fbf6a | | | | | No violation |

Runs 61 and 69 had the same faults: 14 power losses, 7 partitions, 3 pauses, 25 s of 3% packet loss, clock steps of 1 and 3 h, and 3 destroyed hosts.
As in run 50, 11 power losses followed a cutover at once. In run 69, the saved record was older than the served version at all 38 stops of a busy host.

**Puts that wait for their followers.** Between faults, a search right after a put missed it 84 of 159 times in run 53, and 0 of 1,514 times in runs 62 to 68. During
faults it missed 7 of 4,550 times. The cost shows when a replica dies: the longest put took 0.34 s, against 0.20 s in run 33.

**Slower than at 86cc78b.** Run 63 had 118 cutovers against 137 in run 45, and recovery took 9.5 s against 6.4 s; in run 69, 12.3 s against 7.2 s. The workload is
larger and the machines differ. The cause was not examined.

**Logs.** Every error and traceback in runs 53 to 60 and 62 to 68 names a full disk or a corrupt database, and runs 61 and 69 have none. A gateway with a full disk
answers a decision on an access request with 503, and logs a traceback.

2293eba then changed when a retired index is freed. These runs used it, with the final checkers. The 30-minute run, the separate machines and the failover
were not repeated. Every logged error names a full disk or a corrupt database.

| | Options | Faults | Cutovers | Rounds committed | Searches answered | Recall with a site filter or after a put | Verdict |
|---|---|---|---|---|---|---|---|
| 71 | As run 31, with `--duration 900` | 166 | 62 | 55 of 86 | 90,441 of 96,176 | 0.978 | No violation |
| 72 | As run 35 | 112 | 30 | 22 of 51 | 183,266 of 188,126 | 0.988 | No violation |
| 73 | As run 36 | 73 | 21 | 3 of 33 | 108,342 of 111,139 | 1.0 | No violation |
| 74 | As run 37 | 58 | 15 | 16 of 30 | 57,660 of 60,653 | 1.0 | No violation |
| 75 | As run 26 | 69 | 10 | 21 of 37 | 25,898 of 28,340 | 0.985 | No violation; 47 copied segments |

### Runs 63, 68 and 69 in detail

All are from 48fbf6a, and their violations were counted with the relaxed P8 checker (below).

| | One machine | Separate machines |
|---|---|---|
| Hardware | An AMD EPYC virtual machine of 8 cores | 12 virtual machines of 1 to 4 cores, and a client. Two sites' hosts are kept over 75% busy. |
| Topology, with 3 coordinators on etcd | 4 sites of 4 nodes and 2 gateways | 3 sites of 3 nodes and 2 gateways |
| Duration | 30 min | 16 min |
| Faults | 333, of all kinds above | 14 power losses of hosts, sites and everything, 10 of them before a cutover's record was saved; one-way and two-way partitions; 3 destroyed hosts; pauses; packet loss; clock steps of up to 3 h |
| Cutovers | 118 | 87 |
| Searches answered | 183,814 of 196,796; 5,701 were refused as overload | 78,794 of 84,549; 1,181 were refused as overload |
| Of those, with terms or fields; with a site filter | 10,069; 1,702 | 5,121; 825 |
| Scores recomputed | 3,093,753 | 1,302,828 |
| Write requests acknowledged | 99,483 | 38,924 |
| Searches right after a put that missed it, which P2 allows | 0 of 661 between faults, 3 of 1,863 during faults | 2 of 1,145 |
| Access requests; decisions; reads by the requester | 2,410; 2,214; 14,009 | 1,135; 1,020; 6,678 |
| Reads with an older state than the latest acknowledged | 0 | 0 |
| From healing to a new version at every gateway | 9.5 s | 12.3 s |
| **Violations** | **0** | **0** (with the vectors of all versions in the scan of files) |
| Responses with an undocumented status | 0 | 0 |

Failover under load on 8 cores, five trials each:

| Fault | Searches that failed or lost a site | Delay |
|---|---|---|
| One replica of every shard is killed at every site | 0 of 5,075 | Puts at most 0.34 s; deletes and private puts at most 2.70 s, since they wait for the dead replica's lease |
| The leading coordinator is killed | 0 of 5,539 | 3.4 to 4.0 s until another one answers |

Run 72 reaches merged batches, run 73 halved requests (886 lists needed more than half of `k` from one site), run 74 shard groups
and run 75 copied segments.

## What went wrong

**Run 4.** A node exits when its disk is full, as `docs/internals/replication.md` says, and the harness restarts it on healing.
Twice the node was still shutting down at that moment, so it was not restarted, and its exit was later recorded as
a crash. The log showed `ENOSPC` before the exit. The fault now waits up to 10 s for the exit. The checker and the
seed are unchanged.

**Run 6, etcd.** The etcd member on a replaced host exited with `member has already been bootstrapped`, and no page
said what to do. Removing and adding the member worked under load; `docs/how-to/deployment.md` now has the steps.

**Run 6, vectors.** The scan of the hosts' files found each site's text marker at that site and nowhere else. It
did not find the planted document's vector even at its own site, as it does in local runs, so that run says
nothing about vectors in files. The machines were gone before the cause was found. Run 50 showed it again, and the cause:
`inspect` uses the three most recently modified weights files, and a node updates the modification time of old ones as it
verifies them. A second scan, with the patterns of all 97 weights files of one node, found each site's vector on all three of its nodes, and
in no other process's files or logs. The history passed `check` with both scans added. `inspect` now uses all weights files.

**Run 7, retirement.** The coordinator was killed once or twice in each round phase and once during a build, but
never during a retirement: 25 attempts polled the status route for that phase, timed out, and killed the leader at
an arbitrary moment. The harness now reads that phase from the leader's log.

**Run 15.** All 16 server processes and the client shared one core. A killed site took until 20 s after the fault to
start, of a run of 45 s, and 131 of its 133 failed searches found no gateway to connect to. The checker is unchanged.

**Run 28, a closed descriptor.** One node logged `EBADF` in its vector scan, 59 ms after a cutover: the retired index
had been closed while a thread still read it. No response was affected, and e64f039 fixed it. Only the logs showed
it, so read their tracebacks after a run. The others came from full or corrupt disks, and from jobs whose index or round directory was gone.

**Runs 31 and 32, a full disk at the coordinator.** Two uploads and one download of weights got 500 `internal_error`,
each with `ENOSPC` in the leader's log. Earlier runs had not shown it: the request must need the disk during the few
seconds in which a full coordinator leads. Filling the standbys' disks and killing the leader reproduced it at once, for
rollbacks too. At 10ee5fa the same steps give 503 `unavailable` with `Retry-After` on all three routes, which work again
once space is freed. That is the evidence for the fix, since a seed does not fix the timing of run 34. Run 38 repeats run 31.

**Run 34, an exit without a fault.** The harness found a node stopped 8 ms after it had logged `restarting to replace a
corrupt database`, 9 s after a fault had corrupted that database. The node listened again 1.4 s later, as it did after its
next restart. The harness recognises a process by `/proc/PID/cmdline`, which was empty for 14 ms during `execv` in a
separate test. So this is very probably the documented restart and an error of the harness, though the pid was not recorded.
The harness now counts an empty command line as running, unless the process is exiting or a kernel thread. A separate review found that
as strict: killed, zombie and reaped processes count as stopped, and the new test fails with the earlier logic. Run 34 was repeated with it,
but a time limit ended the check after P1, which held, so that run has no verdict.

**Run 36, a build that outlived its index.** One worker logged `IndexError: index 4098 is out of bounds for axis 0 with
size 4096` in a `BuildJob`. A rollback had recreated the directory of a digest 5 s earlier, within 15 s of its removal. The
node logged no failure, so the job belonged to the removed index, and had mapped the new, half-filled vector file by its path.
No response was affected. But if that file's capacity already covers the rows, the job succeeds and writes a segment from zero vectors. The new
index's first build overwrites it, unless the node restarts first. A direct test of `VersionIndex` with 40,000 rows, the old job at 70% of the
backfill and then a restart gave a recall@10 of 0.71, against 0.993, and no rebuild was planned. None of the last 200
documents was found by its own vector, which would violate P2. That sequence was not reproduced with processes.

Since 8f43377, the index creates an empty output file with a random name when it plans a build. The job opens that file without
creating it, and only the same index renames it to a segment. A copy from a peer goes through the same name. The evidence for the fix:

- In the direct test, the old job now fails with `FileNotFoundError`, and no segment exists after the restart. After one build,
  recall@10 is 0.993 and all 200 documents are found. A job that opened its file before the removal writes to an unlinked file.
- In run 43, 3 late builds stopped because their output file was gone, and in run 44, 34. The 3 segments that run 43 discarded were
  those that faults had corrupted. Runs 42 to 44 left no output file behind.
- The test of a crash before installation became `test_crash_during_install_leaves_no_overlapping_segment`. Its case after the rename has
  the earlier files and assertions, and the case before it is new. It fails without the check that levels are consecutive, or
  without the removal of unused segments or of temporary files. `test_stale_jobs.py` fails if the job creates its output or writes the segment's path.
- The directory is no longer fsynced after the rename. A power loss may therefore restore the previous segment, which
  costs a rebuild. Erasure fsyncs the directory itself before it issues a receipt. This was read in the code, and not tested with a power loss.

**Run 53, an own text that was not found.** A search with `k=1` and without `exact`, 31 s after a put, returned a hit with a score of 0.48
instead of the document with that text. It was the only miss among 10,522 such probes. A node of that site had had corrupt index files
22 s earlier, so a lost row was the first suspect. But the document belonged to an access request. Those have their own 40 topics, with about
one document per topic and site, whereas each earlier topic has about 100.

That site's documents were then loaded into a cluster without faults, and searched by their own texts under the run's weights:

| Documents | Misses with `k=1` | With `k=10` | With `exact` |
|---|---|---|---|
| About 3,850 with common topics, 21 uploads | 0 of about 27,000 | | |
| 27 with rare topics, the same uploads | 4 of 567 | 0 of those 4 | 0 of those 4 |
| 100 with rare topics, 33 uploads | 11 of 3,300 | 0 of 3,300 | 0 of 3,300 |

So the approximate index misses outliers at `k=1`. The run's own miss did not recur under its version's weights, but each build trains a new
codebook; a lost row is therefore improbable, not excluded. Earlier runs had passed because all topics were common.

`docs/internals/vector-index.md` promised only a mean recall@10, so the first reaction (be0021a) was to let approximate searches miss the new documents. That
was reverted: a search that overlooks an identical document is a defect to its user, and it is fixed in the index. The P2 checker is as strict as before,
and the workload keeps its rare topics.

[nearest-lists.md](nearest-lists.md) has the fix. The same test without faults, with run 54's weights and 149 documents with rare topics:

| Commit | Searches for each `k` | Misses with `k=1` | `k=3` | `k=10` |
|---|---|---|---|---|
| f83a9c3 | 7,897 | 26 | 7 | 0 |
| 1945670 | 7,599 | 0 | 0 | 0 |

No later run violated P2.

**Runs 55 to 69, a refusal with a site filter.** A search that names only reachable sites is still refused when too few others confirm the version. In 17 such
answers, `coverage` counted the named sites, and `missing_sites` listed the others. `docs/reference/filters.md` said that both refer to the named sites, so the product
contradicted its documentation. The refusals were right and had no hits. The list says why the search failed, so **the documentation was changed** (c5ed967),
and then the checker (ba376e2), which a separate review approved. It accepts unnamed sites only in such a 503, and only if fewer sites than the
consortium's minimum remain. It had accepted any refusal with a site filter, and now needs that evidence.

No run was repeated for this. The histories of runs 62 to 69 were checked again and have no violation. Of runs 55, 56 and 61 only the 9 reported responses
were checked again, and they pass. The separate mean recall came later still, when only run 63's history was left.

**Rare topics lower the recall.** That mean was 0.972 in run 63, which passes, and 1.0 in 7 more runs as in `pytest tests/faults`. It consists of 0.999 for 489 searches with a
site filter, and 0.964 for 2,588 searches after a put, whose queries have rare topics. By eighths of the run, the latter fell from 0.986 to between 0.947 and 0.960.
The cause was not examined; the index calibrates on a sample of the site's queries and excerpts, in which these topics are rare. A longer run could fail this limit.

## Cases, policies, erasure and identifier counts

A separate review had found a hanging erasure and a policy change that was applied twice. The check sent neither kind of request.

| Question | Choice | Alternative, and why not |
|---|---|---|
| Which documents does a case deletion delete? | An id keeps its case, so the deletion is a delete of known ids, with retries and late duplicates. | Moving ids between cases: a concurrent deletion would have no known effect. |
| Which flag does a put without one produce? | One writer per id knows it, and picks a text whose checksum encodes it. The P1 and P9 checkers apply unchanged. | Concurrent writers: both flags would usually be allowed. |
| Was a policy change applied twice? | Each change also releases a field name of its own. Two revisions with that name are a violation. | Only counting revisions: every unanswered change would excuse one. |
| Is an erased text gone? | `grep` over the live nodes' directories after each receipt. The same scan before the delete is the control. | One scan at the end: later passes would hide an early receipt. |
| Is an identifier count right? | Between the certain and the possible matches. P2's 30 s left one possible value for 6% of the counts in run 80, and 42% in run 81. | |
| Recall | One mean per kind of query, and one for the last quarter of the rare topics | Two means: site filters at 0.999 raised rare topics from 0.964 to 0.972 in run 63. |

The P8 checker is strict again about `missing_sites` with a site filter, since that refusal now has the code `version_unconfirmed`.
The access checker follows the new rule that an approval survives a change outside its excerpt, and the workload makes such changes.

The machine had 32 cores and a load average of 20 to 77, mostly from other work, so durations are indicative only. Each run was made once.

| | Options of `run` | Commit | Faults | Cutovers | Searches answered | Lowest recall of a kind | Verdict |
|---|---|---|---|---|---|---|---|
| 76 | `--seed 21 --duration 90 --sites 3 --nodes-per-site 3 --shards 2 --documents 2000`, before the extension | 172c453 | 19 | 8 | 6,093 of 7,071 | | No violation |
| 77 | Those of `pytest tests/faults` | 382a80e | | | | | **No verdict.** The harness retried an integer in `case_ids`, which gets 400. It now sends strings. |
| 78 | The same | 382a80e | 9 | 5 | 2,693 of 3,464 | 0.9998 | No violation, once the checker read `unconfirmed_sites` as objects |
| 79 | `--seed 22 --duration 150 --sites 3 --nodes-per-site 6 --documents 3000 --large-k` | 382a80e | 25 | 10 | 10,657 of 11,284 | 0.987 | **Failed** `erasure`, `recovery` and `deadlines` |
| 80 | `--seed 23 --duration 480 --min-cutovers 5` | a99976b | 82 | 19 | 31,873 of 36,172 | 0.990 | **Failed** `policy` and `deadlines` |
| 81 | `--seed 24 --duration 200 --sites 10 --nodes-per-site 3 --shards 2 --documents 1000 --writers 1 --searchers 1 --min-coverage 0.8` | fa396fa | 17 | 11 | 11,085 of 12,788 | 0.995 | **Failed** `policy`, P9, `deadlines` and `progress` |
| 82 | `--seed 25 --duration 480 --min-cutovers 5 --sites 5 --nodes-per-site 3 --shards 2 --writers 2 --min-coverage 0.8` | c62d281 | 90 | 28 | 53,109 of 59,829 | 0.994 | **Failed** `policy`, P9 and `conditions` |
| 83 | As run 78; 77 s in all | ac86d22 | 10 | 7 | 4,256 of 4,614 | 0.993 | No violation |
| 84 | As run 79 | 7122596 | 34 | 17 | 21,059 of 21,779 | 0.994 | No violation, after the fixes below |
| 85 | As run 82, with `--duration 140` and one required cutover | 7122596 | 26 | 9 | 11,962 of 17,110 | 0.996 | No violation, after the fixes below |

With a majority of the sites up but fewer than `min_coverage`, all 609 searches that were filtered to reachable sites succeeded in runs 81, 82 and 85.

**An erasure that hangs.** In run 79 one node reported `waiting for a backup of shard 0` for 187 s without a fault, although the harness takes no
backups. Run 80 had the same detail in erasures of 52 s and 128 s. The checker did not report those, because their site had a fault at least every 60 s.

**An old block after a restart.** Just after their whole site had restarted, nodes refused a member that was not blocked: 17 searches in run 80 and one in run 81.
That one's member had been blocked only in revision 10, and the site had acknowledged revision 59.

**Bursts.** No gateway answered 429 in runs 79 to 81. Some bursts took up to 4 s, and single searches beside them got no answer within the client's timeout. The client
itself stalled for up to 0.75 s, so the machine's load is part of the cause.

**A policy read that went backward.** In run 81, during a partition, one gateway showed revision 38 and then the other revision 37, before change 38 was acknowledged.
The checker takes a read as an upper bound for earlier searches, so it also reported 60 violations of P9 for hits that obeyed change 38. Nothing was disclosed.
Run 82 had five such reads. For diagnosis only, its history was checked without the reads that missed a concurrent change. Of its 242 reports one
remained, another refusal after a restart. The checker stays strict.

The product was then changed for each of these four: 528117e for the erasure, b87af4c for the refusals and the read, and f731ae9 for bursts.

**Run 81, progress.** One site acknowledged 97 puts of the required 101. It had one writer, and was down for 46 of 203 s.

## Hybrid ranking, two sums and gateway processes

| Promise in the documentation | Gap in the check | Change |
|---|---|---|
| `matched_terms` has the query's words that the document contains | Any content passed, even another site's words. | It is compared with the scored write, without the product's tokenizer. |
| An owner can withhold it | Never set | Half of the policy changes do. |
| `"ranking": "dense"` | Never requested | Both rankings are sent to one gateway at once. |
| Each process of a gateway keeps P5 by itself | A local cluster's gateways have one process, so no run had a child. | `--gateway-processes`, with killed and paused children |
| A sum needs over two thirds of the sites | A majority passed. | The documented threshold |

**Tests that had become weaker.**

- The recovery stage accepted a round that had skipped training, since its `contributors` are the sites that counted. It now needs all sites in both sums.
- `document_count` now belongs to the statistics' sum, so it no longer shows a double count of weight updates. Only a remaining mask does.
  That cannot be repaired from outside; the round simulation compares both sums exactly.
- The round simulation required over 40 successes in 200 seeds, of which 40 have no faults. The earlier workload needs a third again in each sum, and gives
  71 and 68 (90 in release 0.1.0, whose threshold was a majority). The workload with sites without pairs has its own test, needs a quarter, and gives 56 and 70.
- The authorization test exempted a gateway's internal methods without testing that no server accepts them. It now calls them.
- The benchmark bounds every hit's `dense_score`, but `score` only from below. This stays; sampled answers have both recomputed.

The other changes to the scorer, the benchmark's accuracy check, the P4 and P9 process tests and the release gate's tests were as strict as before.

The machine had 32 cores. Its load average was 5 to 16 when read during runs 86 to 88, and 30 to 64 during the others. Runs 91 and 93 ran beside run 92.

| | Options of `run` | Commit | Faults | Cutovers | Searches answered | Lowest recall of a kind | Verdict |
|---|---|---|---|---|---|---|---|
| 86 | As run 82, before these changes | 877ecd2 | 96 | 44 | 58,782 of 68,303 | 0.9985 | No violation |
| 87 | As run 81, before these changes | 877ecd2 | 29 | 17 | 25,295 of 27,774 | 0.9988 | No violation |
| 88 | `--seed 26 --duration 240 --sites 3 --nodes-per-site 3 --shards 2 --documents 2000 --writers 2 --gateway-processes 3` | dc85584 | 45 | 33 | 25,420 of 26,072 | 0.9982 | No violation, also with `--staleness 2.75` |
| 89 | As run 82, with `--seed 27` | c9e37ad, with the C modules of 877ecd2 | 75 | | 452 of 26,192 | | **Failed** P4, `confirmations`, `deadlines`, `recovery` and `progress` (below) |
| 90 | `--seed 28 --duration 150 --sites 3 --nodes-per-site 6 --shards 4 --documents 3000 --large-k` | The same | | | | | **No verdict.** Stopped once the cause of run 89 was known. |
| 91 | As run 90 | c9e37ad | 33 | 13 | 18,303 of 19,729 | 0.9969 | No violation |
| 92 | As run 89 | c9e37ad | 82 | 30 | 45,545 of 49,903 | 0.9987 | **Failed** `deadlines` once (below). All other checks held. |
| 93 | As run 88, with `--seed 29` | c9e37ad | 32 | 19 | 18,260 of 20,116 | 0.9977 | No violation |

**Run 89, a stale build.** The checkout had been updated without `make install`, so the nodes called an older scan module with newer arguments and
logged `TypeError` for nearly every search. That was an error in preparing the run. The later runs have the same seeds and rebuilt modules.

**Run 91, late answers.** Of 322 searches that waited for another site, 125 were late or failed. The limit is half, and run 86 had 10 of 267. The machine was
overloaded, which is the probable cause, but that was not examined.

**Run 92, a search in a burst.** One search with `timeout_ms=300` had no response after 2.4 s, at a site without a fault. It was part of a burst, whose 12 batches
took 1.4 to 2.2 s. The client measured up to 3.2 s for single searches at that gateway and 0.95 s at the others, and itself stalled for at most 0.4 s. The gateway's highest
`took_ms` was 1,119, so much of the delay lay outside that figure. The overloaded machine probably contributed, but the cause is not established.

**Run 92 again.** After the [fixes of admission](bugs/filtered-burst.md), it ran once with the same options on the source of 651e3a0, at a load average of 11 to 21.
No check was violated: 97 faults, 45 cutovers, 63,595 of 68,621 searches answered, and a lowest recall of 0.9992. None of the 468 searches that waited
for another site was late or failed. The machine was less loaded than in the first run, so this does not establish that run's cause.

**Slow disks.** Run 92's options with `--seed 30 --duration 420 --slow-disks` ran once on the source of c9b5bd8, at a load average of about 25. No check was
violated: 71 faults, of which 11 were slow disks, 31 cutovers, and 48,072 of 56,110 searches answered.

**Allowances.** In that run, none of 2,224 answerable site-filtered searches failed, so their allowance fell from 20% to 5%. No dense answer needed any time
after a fault, so the ranking checker's recovery time fell from 15 s to 5 s. The allowances for late answers stay, because their cause does: 82 of the 617
searches that waited were late, by up to 184 ms, or failed, all within three single seconds.

**On 7860e9d,** run 92's options passed once without and once with `--slow-disks`, with 97 and 77 faults.

**A second, independent checker** made nine runs on 308960d. Seven passed, one was invalid because its harness emptied several disks of a shard, and one showed a
failed round's retry starting a new round. It made eleven runs with 1,065 faults on a783a12 to 4643f6f, of which nine passed. Its user attributed the two failures,
both on a783a12, to the checker: it expected a rollback to an uncommitted version to succeed, and ignored abstaining sites. No run covered restores or upgrades.

**With slow disks again,** `--seed 31 --duration 420` passed on 51396a0 (81 faults, 55,181 of 60,170 searches answered), and run 92's options on 75ce379
(76 faults, 65,450 of 70,225). Of the searches that waited, 23 of 151 and 19 of 321 were late or failed; 21 of the 23 were one burst, 24 ms late at most.

**Across restores and upgrades,** a third tester's checker made twelve runs on 51396a0 to a541c52. The three with ordinary faults (344 in all) and the two with
an upgrade passed. Of the other seven, which lost several disks or restored backups, one was aborted by a wrong refusal of `replace`, and six failed. Three showed that a
case deletion on a stale shard lost a moved document, one a 404 at an emptied site, and two only checker errors or the known unknown order of restored
state. Those three bugs are fixed, but the runs were not repeated. Two differing ids of one run were not traced, and two runs each left one document needlessly private.

## Records, metadata identifiers and the erasure deadline

Records, identifiers in metadata and the explicit `ranking` came with new promises. A separate checker, which is not in this repository, was extended
from the manual alone. Its workload has uneven keys, concurrent writers, abandoned attempts, late duplicates, rounds, rollbacks and policy changes.

| Promise | Workload | Check |
|---|---|---|
| No reader sees a part of a record's put or delete | Records of 1 to 60 chunks are replaced, deleted and made private | Each chunk id is a register, and a put deletes the ids beyond its length. A response has one write per record, and all of its chunks that qualify. |
| Identifiers are found in the metadata that the caller may see | One field is released at times, and one never. Values are strings, numbers, lists and nested objects. | Hits, counts and `possible_match` notices lie between the certain and the possible matches under the concurrent policies. |
| A requested ranking is used or refused | About a third of the searches name one, while one site switches `send_terms` | A 400 needs `send_terms` off. |
| Erasure within `erasure_deadline_s` | The deadline is 60 s, and only one site forces passes | Scans of the other sites' files. The time of a node's own faults does not count. Only uncompressed text is found. |
| Real text | 60% of the texts are sentences of Banking77, SQuAD and SciFact, without digits, apostrophes or hyphens | Scores, terms and phrases, as for synthetic text |

It named each of 16 violations that were planted in the history of a rehearsal (c511639, 25 s, one fault, no violation). Each run then had 240 s of load, on a shared 32-core
machine with a load average of 7 to 77 at its start. Unless stated, it had 3 sites of 3 nodes, 2 shards and 2 gateways, and up to three faults of all kinds at a time. Unanswered
searches include those sent to dead gateways, and the refusals of a hybrid ranking.

| Seed | Commit | Topology and faults | Faults | Versions seen | Write requests | Searches answered | Scores | Recall | Oldest dead text | Result |
|---|---|---|---|---|---|---|---|---|---|---|
| 101 | c511639 | | 78 | 6 | 5,904 | 10,247 of 11,981 | 60,276 | 0.988 | 44 s | Passed |
| 102 | 10374a5 | Three coordinators on etcd | 87 | 17 | 5,888 | 9,836 of 10,907 | 60,177 | 0.999 | 29 s | Passed |
| 103 | d48d679 | One fault at a time, `min_coverage=0.9` | 24 | 10 | 7,236 | 12,041 of 13,404 | 73,474 | 0.999 | 30 s | Passed |
| 107 | d48d679 | 2 sites, three contended records each, one node fault at a time | 22 | 28 | 8,508 | 17,112 of 17,538 | 101,386 | 1.000 | 26 s | **Failed** |
| 106 | d532f42 | 5 sites; faults of three coordinators, etcd, whole sites and single disks | 66 | 14 | 10,555 | 11,837 of 12,346 | 65,951 | 0.998 | 32 s | Passed |
| 105 | fd8f1b8 | Mostly slow, old, empty and failing disks, and power losses | 75 | 11 | 6,948 | 12,584 of 13,298 | 76,046 | 1.000 | 31 s | Passed |
| 104 | 10b2f5a | 2 sites of 5 nodes and 5 shards, 2 processes per gateway, two faults at a time | 62 | 8 | 4,377 | 10,682 of 12,129 | 62,065 | 1.000 | 29 s | Passed |
| 108 | 328fae2 | 7 sites, so with the vocabulary sum; two faults at a time | 67 | 23 | 21,758 | 19,056 of 19,716 | 106,638 | 1.000 | 31 s | Passed |

**Seed 107 found removed chunks in searches: 253 hits, of two writes.** The product is wrong. A follower was cut off, and served under its lease. A put from 30 chunks
to 1 waited for that lease, as it must. A concurrent put of 12 chunks was acknowledged after 33 ms, and a later search at the other site returned chunks above 12.
In either order of the two puts, those chunks were removed. A script showed the same on d532f42, and its first row on 328fae2:

| First write, abandoned after 0.15 s | Second write | Acknowledged after | Old chunk in another site's hits |
|---|---|---|---|
| A put with fewer chunks | The same, with a new key | 0.03 to 0.22 s | In 3 of 4 trials, for up to 1.2 s |
| A delete | A put with fewer chunks | 0.17 to 0.19 s | In 2 of 4, for up to 1.5 s |
| A private put | A put that inherits the flag | 0.02 to 0.18 s | In 1 of 4, for 1.3 s |
| A put with fewer chunks, a private put or a delete | The same, with the same key for the first | 2.3 to 2.5 s | In 0 of 12 |
| None | A put with fewer chunks, a private put or a delete | 2.4 to 2.5 s | In 0 of 10 |

Hits appear only if the searches reach the cut-off follower. The other runs, with less contention, did not show it. The run was not repeated.

**The checker was wrong once.** It also flagged a round of seed 107 with one contributor of two. The coordinator's log shows that the other site had no pairs, and so abstained.
The check now applies the documented threshold to the sites that did not abstain. The script's first control was wrong too: it counted a stale hit after a shared overwrite, which is allowed.

**Three gaps were closed on the way.** Recall was skipped below 20 scanned searches, which seed 102 had; the sample is now three times larger, and a smaller one fails. A put that
inherits `private` now counts as a private write. The earlier histories were checked again under both rules, with the same verdicts. Overwrites had removed a site's
training pairs in seed 101, so later runs keep adding pairs.

No run lost a majority of a shard's disks, restored a backup or held legacy chunks.

## After the fix of the second put

All on 253c838, beside a CI run and other work, at a load average of 25 to 61.

| Run | Faults | Searches answered | Result |
|---|---|---|---|
| The script above | | | No old chunk in 12 trials. Every second write took 2.3 to 2.5 s. |
| Seed 107, with unchanged options and checker | 22 | 18,359 of 20,027 | Passed |
| `tests.faults run --seed 27 ... --slow-disks` | 77 | 60,968 of 67,025 | No violation; 49 of 432 waiting searches were late or failed |
| `tests.faults run --seed 26 ... --gateway-processes 3` | 45 | 21,479 of 22,159 | **Failed `deadlines`:** 19 of 95, against the new limit of 15% |

The 19 searches are one burst at one gateway, during a partition. All have the right partial answer, after 360 ms instead of 300. A gateway ends its fan-out
15 ms before that timeout, so it was delayed by 75 ms. The machine's load is the likely cause, but that is not proven. The run was not repeated, and nothing was
changed. A short run of seed 1 had failed the same check earlier, at a load average near 60, with 27 of 55.

Two more runs, on 2d181a6, shared the machine with each other. Neither was repeated.

| Options of `tests.faults run` | Faults | Cutovers | Result |
|---|---|---|---|
| `--seed 27 --duration 480 --min-cutovers 5 --sites 5 --nodes-per-site 3 --shards 2 --writers 2 --min-coverage 0.8` | 92 | 36 | **Failed `deadlines`:** 82 of 446. Of those, 79 were three bursts with `timeout_ms=300`, up to about 60 ms late. |
| `--seed 19 --duration 300 --min-cutovers 5 --sites 16 --nodes-per-site 3 --shards 2 --documents 1000 --writers 1 --searchers 1 --large-k --full-recall` | 46 | 23 | Passed; 3 of 538 were late. |

## Demotions, moves and the rewritten search path

A checker that had not read the implementation listed these promises, from the specification and the manual. P1 to P10 are those of `docs/reference/guarantees.md`.

| Promise | Checked by |
|---|---|
| P1 to P10, ranking, filters, policies, access requests and deadlines, also during demotions and moves | `tests.faults run` |
| A delete or private flag that is acknowledged during a demotion or move is never served afterwards | Both `run` and every scenario below |
| Killing any process at any step of a move loses nothing, and the move ends | `moves` |
| A removed node that returns changes nothing, also with an old disk | `removed`, `quorum` |
| With one node dead for a minute, another's crash costs at most 15 s | `dead` |
| An answered search has its record at the gateway and at each other site that answered, after SIGKILL | Every scenario; `audit` has three processes per gateway |
| After a receipt no node holds the text, including a former holder that was killed, paused or cut off | `moves`, `removed` |
| Retried writes succeed through a resize | Every write is repeated until it is acknowledged |

### Runs of `tests.faults run`

The seeds were fixed in advance, and no run was repeated. `docs/reference/guarantees.md` has the options. Runs on 32 cores were not pinned, and shared them with other work.

| Seed | Kind | Commit | Cores | Load average | Scores checked | Waiting searches late | Result |
|---|---|---|---|---|---|---|---|
| 802 | Spares | 871efddb | 4 | 32 to 79 | 177,372 | 62 of 97 | **Failed `deadlines`** |
| 803 | Spares, demotions | cb2c5159 | 4 | 53 to 83 | 225,552 | 4 of 57 | **Failed `confirmations` and `deadlines`** |
| 801 | Demotions | c19bdcc1 | 32 | 25 to 59 | 391,475 | 0 of 51 | Passed |
| 805 | Plain | c19bdcc1 | 32 | 24 to 80 | 368,168 | 0 of 51 | Passed |
| 804 | Three gateway processes | edbadf01 | 32 | 37 to 85 | 343,214 | 2 of 154 | Passed |
| 806 | Spares | edbadf01 | 32 | 26 to 84 | 313,254 | 6 of 410 | Passed |
| 807 | Spares, demotions, slow disks | c532a0bf | 32 | 22 to 43 | 311,351 | 0 of 6 | Passed |
| 808 | `demotion --duration 1 --sites 4 --shards 2 --coordinators 1 --documents 2000` | 5ff6bcfe | 32 | 17 to 24 | 51,479 | 1 of 1 | Passed. Demoted after 15.3 to 15.5 s; searches stopped for 0.7 s, and writes for 2.7 to 3.2 s. |

The two failed runs shared their four cores with unit tests, which was a mistake of the check. The later runs had more cores, so they show no fix.

- **Seed 802.** In one burst of 700 searches and the two seconds after it, 63 had no answer before the client's timeout, and `took_ms` reached 1,774. The client recorded no other response for 1.5 s
  either, so a lack of CPU is the likely cause. Nothing was changed.
- **Seed 803.** 37 of 678 searches filtered to reachable sites failed, against a limit of 5%. A site was killed during a build, whose version then became active.
  After its restart the site was `version_not_ready` for 38 s, with about a third of its vectors missing: no node embedded a row for 17 s, and two for 35 s.
  Their workers were in the idle scheduling class. Since dfa03687, a worker that embeds rows of the active version leaves it. That was not tested on saturated cores.
  One search of a burst also had no answer after 2.5 s.

### Scenarios with a separate client

A separate script, which is not in the repository, used three sites of two shards, 4,000 documents each, and a round every 15 s. Each document had one writer, and each delete or private put
was followed at once by a get, an own search and a foreign one. Its checker reported each of seven errors that were planted in a history or its audit logs.

| Seed | Scenario | Commit | Cores | Load average | Deletes and private puts | Searches answered | Audit records | Receipts |
|---|---|---|---|---|---|---|---|---|
| 811 | `removed`: 9 returns of one or two removed nodes, with old or unchanged disks | 3728e073 | 4 | 38 to 61 | 1,959 | 7,835 of 8,051 | 22,504 | 3 |
| 812 | `moves`: 30 kills of nodes, gateways or whole sites | cb2c5159 | 4 | 60 to 72 | 1,888 | 8,031 of 8,645 | 22,669 | 9 |
| 813 | `dead`: a node killed, paused or cut off for 60 s, then each other one crashes | cb2c5159 | 4 | 56 to 83 | 1,204 | 5,230 of 5,231 | 14,499 | |
| 815 | `audit`: 16 kills | cb1ab77b | 4 | 56 to 78 | 793 | 6,636 of 7,801 | 17,777 | |
| 814 | `quorum`: 6 returns of all three former replicas, with old disks | c19bdcc1 | 4 | 53 to 69 | 1,476 | 5,956 of 6,022 | 17,817 | |
| 816 | `moves`: 36 kills | 9461c1c3 | 32 | 22 to 42 | 1,385 | 5,862 of 6,119 | 17,233 | 12 |

None had a violation. After each return, the serving nodes were paused for 7 s, while a gateway started with an empty disk.
The six crashes of `dead` stopped searches for 4.5 to 11.4 s, and writes for 6.8 to 13.8 s, including the start of the process.

Seed 817 (5ff6bcfe, load average 17 to 24) left the fault model: at each site, a disk from a time with two voters returned while both other disks were empty.
All three sites closed, also the one whose gateways restarted. Every later search was refused, and every answered get had status 403. The writes never ended, because a shard that has lost data refuses them.

The kills met the stages `waiting`, `documents`, `vectors`, `segments` and `ready`, and the removal of former replicas, but never `terms` or `models`.
The data was on tmpfs, so nothing tested an fsync. The share of searches that succeed in a resize without faults was not measured.

## The failed seeds again

Options and checkers were unchanged. Each commit ran each seed once, on a machine with a load average of 15 to 65. The four cores were shared with that other work.

| Seed | Commit | Cores | Waiting searches late | Filtered searches failed | Result |
|---|---|---|---|---|---|
| 34 | eb1f7d0e | 4 | 6 of 150 | 15 of 578 | Passed |
| 803 | 13eb56e7 | 4 | 2 of 60 | 2 of 744 | **Failed `deadlines`:** 2 searches had no response |
| 802 | 13eb56e7 | 4 | 7 of 48 | 0 of 750 | **Failed `deadlines`:** 7 had no response |
| 803 | d203ce6d | 4 | 0 of 59 | 0 of 629 | Passed |
| 802 | d203ce6d | 4 | 14 of 69 | 1 of 721 | **Failed `deadlines`:** one batch |
| 36 | 801a032e | 32 | | | Passed, also `policy` |
| 807 | 801a032e | 32 | 0 of 38 | 0 of 471 | Passed |
| 806 | 8a8f5400 | 32 | 4 of 157 | 1 of 902 | Passed |

- **No response.** All nine were single searches of a burst, on new connections. Their neighbours had a `took_ms` of 60 to 500 but took the client 2 to 3 s, so the time passed before the request was read.
  Each step of a handshake waited for a turn of the gateway, which was running the burst, and for one of the client, which stalled for up to 0.67 s. Handshakes have left the event loop since 93e60ce2, and neither later run had such a search.
- **A late batch.** Its 14 searches had `timeout_ms=300`, waited for a site, and were answered after about 311 ms. [A longer margin](second-attempts.md#seed-802) has since addressed it. Before that, two remedies were tried with bursts of 768 searches, one paused site, and 13 servers and
  three busy loops on two cores. The variants took turns, six bursts each:

| The gateway gives up on an unneeded site | Late partial answers |
|---|---|
| Four turns of 20 ms early, but after three quarters of the time (kept) | 44 of 2,888 |
| Four measured turns early | 98 of 2,665 |
| Four turns of 20 ms early, but after half of the time | 114 of 2,778 |
| Both | 17 of 2,588 |

A late batch makes dozens of late answers at once, so these differences are noise, and neither change was kept. A process that the kernel leaves waiting for 60 ms misses any fixed margin, and
the check's sample of about 60 searches fails on one such batch.

**The 38 s of seed 803** did not recur. A script then killed a site of 2,000 documents, activated a version without it, and restarted it beside eight busy loops on the four cores.
It served 12.8, 15.6 and 11.6 s after its nodes listened, against about 2 s without the loops. Its worker had left the idle class at once, and spent most of that time starting. Giving that worker the node's niceness too
gave 14.9, 10.1 and 16.5 s in alternation, so that was not kept.

## The features of 0.2.0, combined

A tester who wrote none of them used scripts, which are not in the repository, against three sites of two shards at commit 2031640c. Each answer was compared with a model of the documents and policies.

| Combination | Result |
|---|---|
| Share filters and `private` with pages of names, identifiers, exclusions and cases, counts, notices, screening, access requests and audited hits; on 450 and on 40,000 documents, also through a resize from 3 to 6 nodes and back | Exact |
| `require_purpose` in mixed batches and concurrent searches; `default_private` with records, deletes and `load --resume` | Exact |
| Watches with filters, flags, released fields, blocks, purposes, quotas, rows split again at another size, and a restore of either bank | One event per record. After a restore, one came again with its `event_id`, as documented. |
| Four writers and three paging clients, through three killed nodes, an empty disk, a bank's outage, a killed gateway and two cutovers | No violation in 1,412 pages and 378 events. The webhook, which failed 30% of its requests, got all 488 stored events in order. |
| `screen` of a workbook | **Wrong answer, fixed:** a rounded card number was reported only in the first selected column. Elsewhere its row passed as clear. |
| `names` on loaded tables | **Wrong answer, fixed:** the loader's `\|` between cells ended a name, so given and family names in adjacent cells never matched. |
| Names with a title, a suffix or a second person | Missed; now a known issue |

The fault runs had `--sites 3 --documents 2000 --writers 2 --nodes-per-site 3 --shards 2`, on 32 shared cores with a load average of 4 to 48. Each ran once. `--sharing` and `--watches` run only their own checker.

| Options of `run` | Commit | Faults | Result |
|---|---|---|---|
| `--seed 9101 --duration 200 --cursors --upgrades` | 2031640c | 41 | No violation in 19,969 answered searches, 4,065 pages and 30 cutovers |
| `--seed 9102 --duration 150 --watches --upgrades --spares 2` | 2031640c | 29 | No violation in 15,675 events; the longest delay was 8.5 s |
| `--seed 9103 --duration 180 --spares 2 --demotions --slow-disks` | 2031640c | 13 | No violation in 22 cutovers and 60 moved replicas |
| `--seed 9104 --duration 180 --sharing --upgrades` | 9a4af202 | 37 | No violation in 21,520 required and 84,594 forbidden hits |
| `--seed 9105 --duration 200 --cursors --gateway-processes 2 --spares 2` | 8c44bc13 | 26 | No violation in 18,565 answered searches, 3,807 pages, 28 cutovers and 58 moved replicas |
| `--seed 9106 --duration 180 --watches --demotions --gateway-processes 2` | ac6250a0 | 18 | No violation in 21,917 events; the longest delay was 9.2 s |

## Runs after demotions, moves and upgrades

One run each, on a 32-core machine with a load average of 22 to 85, mostly from other work. All have `--sites 3 --documents 2000 --writers 2`,
and `--duration 240 --nodes-per-site 3 --shards 2` unless the row differs.

| Options of `run` | Commit | Cores | Faults | Cutovers | Replicas moved | Searches answered | Violations |
|---|---|---|---|---|---|---|---|
| `--seed 3 --upgrades --slow-disks` | 524a02a | 32 | 40 | 32 | | 25,848 of 27,739 | None |
| `--seed 807 --duration 180 --spares 2 --demotions --slow-disks` | 801a032 | 32 | 24 | 20 | 60 | 17,876 of 18,458 | None |
| `--seed 806 --shards 4 --spares 3` | 8a8f540 | 32 | 43 | 34 | 211 | 26,569 of 28,743 | None |
| `--seed 804 --gateway-processes 3` | edbadf0 | 32 | 44 | 22 | | 20,955 of 21,947 | None |
| `--seed 805 --nodes-per-site 4 --shards 4` | c19bdcc | 32 | 49 | 20 | | 22,208 of 23,263 | None |
| `--seed 801 --demotions` | c19bdcc | 32 | 28 | 22 | | 23,542 of 25,199 | None |
| `--seed 803 --spares 2 --demotions --searchers 1` | d203ce6 | 4 | 24 | 7 | 36 | 14,959 of 16,388 | None |
| `--seed 802 --spares 3 --searchers 1` | d203ce6 | 4 | 27 | 12 | 53 | 13,849 of 15,031 | **Late answers** |
| The same | 47a81fa | 4 | 28 | 9 | 45 | 13,617 of 15,440 | **Three without a response** |

P1 to P10 held in all. Both failed runs had saturated cores. In the first, 14 searches of a burst were answered about 11 ms late; in the second, [the check's client stalled](second-attempts.md#seed-802).

## Runs before the release of 0.2.0

The [promise map](promise-map.md) has the new checkers, the runs with planted defects, and the reviews. Each of these ran on a shared 32-core machine at a load average of 11 to 66.
The options other than those shown were `--sites 3 --nodes-per-site 3 --shards 2`, and 1,000 to 4,000 documents per site.

| Seed | Options of `run` | Commit | Seconds | Result |
|---|---|---|---|---|
| 1001 | `--audit --tokens --listings --cursors --slow-disks` | aa920305 | 60 | Passed |
| 1002 | `--audit --tokens --listings --slow-disks --gateway-processes 2` | aa920305 | 240 | Passed; 44 faults, 22,683 of 24,097 searches |
| 1 | The new run of CI, three times | a082a99d, 815aa5cf | 30 | Passed |
| 1004 | `--audit --slow-disks --backups` | a082a99d | 200 | Passed; 50 faults, 9 of 57 backups restored |
| 1005 | `--watches --audit --spares 2` | d39e818e | 120 | Passed; 10,257 events |
| 1006 | The main configuration | 47a81faa | 400 | Passed; 69 faults, 47,915 of 53,000 searches |
| 1007 | `--sites 5 --nodes-per-site 6 --shards 4 --documents 8000 --large-k --audit --slow-disks` | 9d2d6363 | 200 | Passed; 49 faults, 38,557 of 40,354 searches |
| 1 | CI's run of watches, three times, with the stricter checker | 9d2d6363 | 20 | Passed |
| 1008 | `--sites 4 --nodes-per-site 4 --shards 3 --watches --slow-disks` | 9d2d6363 | 240 | Passed; 79,391 events |
| 1009 | `--spares 3 --shards 4 --documents 25000 --writers 2 --audit --listings --tokens` | 584283bb | 300 | **Failed `deadlines`:** 57 of 194. 73 faults, 206 moved replicas. |
| 1009 | The same, to see whether that was new | c413f57c | 70 | **Failed `confirmations`:** 15 of 170 |
| 1010 | `--upgrades --cursors --backups --audit` | 91e4c2ef | 180 | Passed; 39 faults, 3,646 pages |

**Seed 1009.** 56 of the 57 searches were one burst, answered in 508 to 521 of their 1,000 ms, but without the asking site, which was `version_not_ready`. That site was resized five times during one build,
which took 58 s, against 12.5 s at `reembed_rate_limit`. The other sites, which were resized too, took 25 to 30 s. With the harness's `rollout_timeout_s` of 8, it was missing for 14 s, and then intermittently for 15 s.
At c413f57c another site's build was unfinished after 60 s. Why moves slow a build that much was not established. Neither the system nor the check was changed, and the manual now advises resizing between rollouts.

**The final source,** 9b5d362d, has its runs in the [guarantees](../docs/reference/guarantees.md#results). The main one lasted 780 s instead of 1,800, and up to three ran at once, beside the whole test suite.
No audit record was lost in the 39 kills that followed a response. **Run 2005 failed `backups`** with five refused restores: the harness started the older release for backups of a finalised site, and that refuses them as documented.
Seed 1010 had passed the same options by chance. The harness was corrected, the same backups were restored with the newer release, and the same history then passed.

## Not covered

Drifting or frozen clocks on real processes (only steps were injected), network traffic for P9, and corpora beyond 30,000 documents per site.
The [promise map](promise-map.md#the-map) lists the promises that have only their own tests, as do `trace`, the scaling of gateway processes, the limits on responses and erased vectors.
