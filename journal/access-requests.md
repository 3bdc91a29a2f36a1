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

**What failed.** The first version sent released metadata between processes as MessagePack. A test with the
amount 10^25, which is valid JSON, failed with `OverflowError`. Replies that hold metadata now travel as JSON.

**Order of checks.** The per-member limit is checked before the document is looked up. Otherwise a member at
its limit could tell existing ids from others without ever appearing in the inbox.

**Measured** on a shared machine, with 2,000 documents: 200 cycles of request, document read, approval and
content read took 3.5 s (18 ms each), and an inbox page of 200 took 10 ms. With 100,000 documents, just after
their load, the cycles took 14 s and the page 10 ms.
