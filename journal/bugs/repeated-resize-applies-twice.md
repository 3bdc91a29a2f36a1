# A retried resize undid a newer one

**Found by** a tester. `PUT /v1/nodes` accepted an `Idempotency-Key`, and ignored it.

**Fix.** The leader of shard 0 stores the key before it answers or refuses. A repetition changes nothing: it gets 200 while the placement still matches it, and 409 otherwise.
The placement and the key are two entries. A duplicate between them requests the same placement, and one that is overtaken fails the placement's compare-and-swap.

**Rejected.** One keyed command would need a finalised upgrade. The new remote method needs only upgraded nodes; a gateway falls back to the old one.

**Cost.** One more log entry per resize.

**Test.** `tests/placement/test_repeated_resize.py`.
