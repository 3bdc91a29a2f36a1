# One dead node and one restart stopped a site

**Found by** a review of the released code, and reproduced by an independent test. **Fixed for clean stops here, and for crashes after 15 s by [voter changes](../voter-changes.md).**

**Symptom.** With one node dead, another was stopped with SIGTERM and started. Every request to the site then got 503.

**Cause.** A starting replica waits for every peer, because its disk may be an old one.

## Fix

A stopping replica ceases to acknowledge, and then sends **one** peer a *stop notice*: its term, durable position and lease duration.
The peer keeps it in memory, and returns it only to the first process of that replica that asks. If another peer is silent for an
election timeout, that reply suffices, provided that the disk has reached the notice's term and position and the duration is unchanged.

- **The notice is that of the last process that acted.** A process acts only after all peers, or the notice's holder, have answered
  it. Either way the holder has assigned the notice, and no later process gets it.
- **A delayed notice is ignored.** It names the holder's newest probe, which must have been sent after the last recovery message of that
  replica arrived. A stopped process cannot know a probe that follows its successor's request.
- **So nothing is forgotten.** The log holds all that the replica has acknowledged, and it abstains in the last term in which it can have
  voted. That is an ordinary Raft restart.
- **Leases stay within every barrier wait.** A replica sends a notice only if its own duration is the group's shortest, so the absent
  peer has nothing to learn or to tell.

`tests/simulation/shard_log_clean_stops.py` adds clean stops to the three simulations, with old, cut and empty disks.
Seeds 0 to 9,999 passed; the first 500 use the rule 137 times. Accepting any one reply fails 6 of those 500. Omitting only the comparison with
the disk fails none of them, so old disks and used or delayed notices also have scripted scenarios.

**Rejected.** A marker on disk: a rolled-back disk has one too. A notice at both peers: the second stays valid after the first is used.

## Why a crash still waits

Leader A and follower B commit an entry that C has not received. A dies, and B crashes and returns with an older disk. B and C now see
exactly what they would see had the entry never been written and B's disk been intact. A rule that proceeds in the second case loses an
acknowledged write in the first. `test_replica_with_an_old_or_empty_disk_waits_for_every_peer[crash]` tries such a rule, and the checkers
report the loss. Demoting a replica that has long been dead could narrow the wait; that needs membership changes, and was not tried.

The wait also remains if both live replicas are down at once, since the notice is in memory. The same counterexample applies, and is the case
`both_clean` of that test: C's restart removes the only evidence of B's later state. A notice on C's disk would not help C itself, which
stops last and has no peer to tell. A mode in which B and C both store that every commit needs both would be safe only if leaving it also
needed both. Then A and C could not continue after B's death, which they can today.

**Cost.** One message in protocol 3. A stop waits for one round trip, at most 2 s. The shard is down during the restart and for about 1 s more.

**Tests.** `tests/simulation/test_clean_stops.py`, with an expected failure for the crash, and `test_two_nodes_restart_cleanly_in_turn_while_the_third_is_dead`.
