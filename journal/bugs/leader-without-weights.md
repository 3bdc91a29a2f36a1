# A leader without the active weights refused all puts

**Found by** an independent test of the core.

**Symptom.** One node had no room for a new version's weights. After the cutover, every put to its shard got 503 after 10 s.

**Cause.** Only the leader embeds. A replica needed the encoder to ask for the leadership, but not to keep it or to win an election.

**Fix.** The same condition now decides both, as in [the nearly full leader](nearly-full-leader.md). It also covers a leader that
is rebuilding its term index, which refused case deletions, and one whose encoder process has a call but uses no CPU time for 5 s.

**Rejected.** Barring such a replica from elections: it may have the only complete log. It may win, and then resigns.

**Result.** The first put after the cutover took 3 s, and later ones under 0.5 s.

**Cost.** That delay, once.

**Tests.** `test_leader_that_cannot_store_the_weights_delays_no_cutover_and_resigns`, `tests/encoder/test_stalled_process.py`.
