# Where an access request lives

**Problem.** A request must be as durable as a document, and a delete must end it and erase what was
released. The requester and the owner are different organisations, so nothing is atomic across both.

| Option | Verdict |
|---|---|
| Store it in shard 0 of the owner | One place to list, but a delete commits in another shard, so there is a window in which released text outlives its document. Not built. |
| Also store a copy at the requester | Lists need no fan-out, but the owner could no longer withdraw or erase. Not built. |
| Store it in the document's shard only | **Chosen.** The delete's own log entry ends the request. The price is that an analyst's list asks every site. |

Headers stay in memory, keyed by document id, so a put or delete of a document without requests costs one
set operation per log entry. Justifications and content stay in RocksDB.

**Overwrites.** Keeping the approved copy after an overwrite would keep text that erasure promises to remove.
Ending the request on every overwrite would let a nightly reload end all approvals. So the approval stores a
digest of the record, and only a different record ends it.

That was still too eager: an export that changed only an unreleased `status` column ended the approval. A put now
compares the stored released content with the new document. A digest of the released parts could not tell whether a
changed text still contains an excerpt, and approvals stored earlier would not have had one.

**Excerpts** were free text, so an approver could release a former revision's text as the present one's. An exact
substring would refuse text copied from a browser, which changes line breaks, and would leave no way to omit a name.
So whitespace is normalised, and one visible marker stands for omissions.

**Denials** also withdraw, so a second approver who pressed Decline on a stale page withdrew a colleague's release. A
separate withdrawal route would have broken existing programs. A denial now names the state that it expects, and
without one it withdraws only the same user's approval.

**Eviction** removed the oldest decided request, so one analyst's declined requests pushed out a colleague's approvals.
Evicting approvals last would only have delayed that. They no longer count: the owner, not the requester, creates them.

**What failed.** The first version sent released metadata between processes as MessagePack. A test with the
amount 10^25, which is valid JSON, failed with `OverflowError`. Replies that hold metadata now travel as JSON.

**Order of checks.** The per-member limit is checked before the document is looked up. Otherwise a member at
its limit could tell existing ids from others without ever appearing in the inbox.

**Measured** on a shared machine, with 2,000 documents: 200 cycles of request, document read, approval and
content read took 3.5 s (18 ms each), and an inbox page of 200 took 10 ms. With 100,000 documents, just after
their load, the cycles took 14 s and the page 10 ms.
