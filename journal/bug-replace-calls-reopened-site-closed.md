# `replace` refuses a dead node of a reopened site (open)

**Found by** the tester of the promises.

**Symptom.** After a reopening, one node died and its peers crashed. `replace` demanded `--accept-data-loss`, with which the site was open and healthy again.

**Cause.** Replicas that await a peer report their last flush. Neither a closure nor its absence in that state says whether the site is open now.
[Requiring proof](bug-replace-discards-only-copy-after-restart.md) extends the refusal to every shard that has ever lost data, and to a new site before its first flush.

**Fix.** None was attempted. Shard 0 would have to flush each closure and reopening on a majority before it takes effect, off the event loop.

**Test.** `tests/known_issues/test_replacement.py`, an expected failure.
