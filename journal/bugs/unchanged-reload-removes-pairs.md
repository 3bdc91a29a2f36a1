# Loading an unchanged export again deleted training pairs

**Found by** an independent test of the [erasure of training queries](erasure-leaves-ids-and-queries.md), which caused it.

**Symptom.** An input had a draft and its correction under one id. Loading it again removed all 10 pairs of that id.

**Cause.** A put with another text removed the pairs at once, and the load saves the draft first.

**Options.** Comparing only the last record of each id in a log entry leaves duplicates in different entries or batches. Keeping the pairs
in place and filtering them by text hash would make every scan read the documents.

**Fix.** A put moves the pairs of other texts to a separate key range, and moves those of its own text back. Training and backups skip
that range, and an erasure pass deletes it.

**Cost.** A pass between the two puts still removes the pairs, as an erasure must. Nodes run their passes at different times, so the pairs may then
return at only some replicas. No command's effect on documents depends on them.

**Test.** `tests/storage/test_training_pairs.py`.
