# An erasure during a reload removed training pairs at some replicas

**Found by** an independent reading of the shard's state, and reproduced without processes.

**Symptom.** A reload saves an id's draft and then its final text. A replica that erased in between lost the final text's pairs; the others kept them.

**Cause.** The draft [sets the pairs aside](unchanged-reload-removes-pairs.md), and each replica erased such pairs on its own, outside the log.

**Options.**

- Encrypting an outdated pair under a key derived from its text needs no removal, and loses nothing. It was rejected: the ciphertext would
  outlast the receipt and confirm a guess of the overwritten text, such as the digits of a redacted account number.
- A log entry alone makes the replicas agree, but then any node's scheduled pass removes the pairs of a running reload everywhere.

**Fix.** `EraseReferencesCommand` removes the pairs that were outdated at the log index where the pass began. A scheduled pass first waits
up to an eighth of `erasure_deadline_s` (3 hours by default) for their texts to return. A forced pass does not wait.

**Cost.** After a real edit of a document with pairs, a scheduled pass starts that much later. The removal needs the shard's majority, so a
node that is cut off keeps those queries until it has caught up.

**Second fix.** A late pass waited less, to meet the deadline. So a node that returned from an outage during a reload removed the pairs at all replicas.
Every scheduled removal now waits in full, since lost pairs are worse than a reported delay. A late pass erases its dead rows before that wait, so only the queries
are delayed. A saved removal no longer expires; otherwise a node with short uptimes would never finish one.
The cost is a second compaction, and a node that returns overdue stays overdue for up to 3 more hours if it holds outdated pairs.
A time in each outdated pair would avoid that, but needs a clock reading in every put command. It was not tried.

**Third fix: no wait.** The second fix weakened the promise that a running node erases within `erasure_deadline_s`: a late pass waited up to 3 hours past it.
Its cause was the loader, which sent drafts. The loader now validates its whole input first, and sends one version per id. The wait, its saved
`pending_removal` and the second compaction are deleted. The cost falls on API clients that put a draft and then the earlier text: a scheduled pass in between
now removes the pairs, as a forced one always did.

**Still open.** `tenbridge erase` between the two puts removes the pairs, at all replicas. No erasure can avoid that: up to the receipt, the requests
equal those of a redaction, whose queries the receipt must cover. The same holds at the deadline. Only a client that sends no superseded text avoids it.
A wait in `erase` only moves the limit, and a receipt is due within `round_timeout_s` plus 30 s.

**Tests.** `tests/erasure/test_references.py` and `tests/storage/test_training_pairs.py`. The expected failure is
`test_forced_erasure_between_two_puts_of_a_reload_keeps_the_pairs` in `tests/known_issues/test_storage.py`.
