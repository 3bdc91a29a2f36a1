# An erasure during a reload removes training pairs

**Found by** an independent reading of the shard's state, and reproduced without processes.

**Symptom.** A reload saves an id's draft and then its final text. A replica that erases in between loses the final text's pairs; the others keep them.

**Cause.** The draft [sets the pairs aside](bug-unchanged-reload-removes-pairs.md), and each replica erases such pairs on its own, outside the log.

**Still open.** No fix was tried. An erasure must remove an overwritten text's queries, and cannot know that the text will return.
A log entry for that removal would make the replicas agree, but not keep the pairs.

**Expected failure.** `test_erasure_between_two_puts_of_a_reload_keeps_the_pairs_on_every_replica` in
`tests/known_issues/test_storage.py`.
