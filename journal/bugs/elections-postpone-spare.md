# Each election in shard 0 postponed a spare

**Found by** a tester, by reading the code.

**Cause.** Only the leader of shard 0 measured how long a node had been silent, from its own election on. With an election in every `repair_delay_s`, no spare ever took over.

**Fix.** The followers of shard 0 measure it too, while they keep up with their shard. One that is cut off starts again, because every node looks silent to it.

**Cost.** Three nodes instead of one ask for the reports, at a site with a spare or a move.

**Test.** `tests/placement/test_silence_times.py`.
