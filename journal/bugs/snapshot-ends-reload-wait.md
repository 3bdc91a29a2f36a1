# A snapshot or restart ended an erasure's wait for a reload

**Found by** an independent test of erasure. [The fix that introduced the wait](erasure-during-reload-removes-pairs.md) caused it.

**Symptom.** A follower was paused during its scheduled pass's wait, and caught up by snapshot. The final texts came 102 s after the drafts,
within the wait of 120 s, but 0 of 20 training pairs remained, in 3 of 3 runs.

**Cause.** A replaced database needs a pass at once, so it ended the wait, and the removal followed for all shards. A repair from a peer did the same.
The tester suspected two more faults of this kind from reading, and tests confirmed both:

- A pass that was repeated after a restart or failure took new log indexes, but only the remaining wait. A recent draft got none.
- A node without its peers kept the request of a failed `tenbridge erase`, and ran it whenever they returned.

**Fix.** `erasure.json` keeps the start time and log indexes of a scheduled removal until its pass finishes. A replaced database gets a pass without
the removal, and the wait then resumes. A request that cannot run is discarded; a caller that still waits sends it again.

**Options.** A new full wait after each interruption needs no state, but repeated restarts would postpone the removal past the deadline.
Ignoring the replaced database until the wait ends would keep its deleted texts for up to 3 more hours.

**Cost.** One more write of `erasure.json` for each scheduled pass, and one more pass after a replacement. After a failed `erase`, a node that had no
majority erases on its schedule, unless the command is repeated. A pending removal that is older than the pass interval is discarded, and that pass is late.

**Tests.** Three in `tests/erasure/test_references.py`, one for each fault. The tester's scenario keeps 20 of 20 pairs, in one run.
