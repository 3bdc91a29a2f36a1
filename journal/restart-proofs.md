# Proving at a start that the disk is the newest

## Problem

A starting replica awaits every voter, because its disk may be an old one. One peer's *stop notice* shortened that wait after a clean stop. If that peer died during
the restart, the shard stopped for good, and no spare could take over. A resize restarts every voter that gains or drops a shard, so one death sufficed
([the bug](bugs/crash-during-resize-stops-shard.md)).

A replica may omit a silent voter only if it knows that no later process of itself has acknowledged anything. Whatever holds that knowledge must not roll back with the disk.

## Options

| Option | Verdict |
|---|---|
| Open and close shards in the running process | Removes the move's restart, but not a rolling restart. About 30 modules fix their shards at the start ([placement.md](placement.md)). |
| Demote the replica before it stops | Two voters tolerate no death. |
| A position file on tmpfs, written before each acknowledgement | **Loses a write.** It would also cover crashes, and a prototype had passed 10,000 seeds in which the file never rolled back. But a replaced host returns with a matching file and disk, and so does a reverted virtual machine: `run_rollback_to_a_used_record`. |
| That file, with the tokens below | **Loses a write.** The tokens expose a later process, but not a snapshot of the same one: `run_rollback_to_a_running_process`. |
| A notice at both voters | The second stays valid after the first is used: `accept_either_voter`. |
| The same, expiring after a time that the new process then waits | Safe by reasoning, but the shard pauses for that time, and a longer restart still stops it. Not built. |
| **A record that passes through `execv`** | Chosen for a node's own restarts. |
| **A record on disk, which two of three other nodes confirm** | Chosen for SIGTERM. |

## The rules

A stopping replica ceases to acknowledge, and then creates a *stop record*: its term, durable position and lease duration. Its successor gets exactly one record.
If the disk matches it and it is confirmed, a voter that is silent for an election timeout is omitted. Nor does the replica borrow a position. That is an ordinary Raft restart, as [before](bugs/dead-replica-and-restart.md).

**Through `execv`,** the record is in an environment variable that names the pid. It needs no confirmation: it is as safe as the memory of a paused process.
A move's restart first waits, for up to 10 s after the start, until the replicas that the node keeps have recovered. Others have no record to pass on.

**On disk,** it holds *tokens*. A node issues a new token to each process of a peer, and tells that process, and only that one, the previous token.

1. A recovery request also counts as a new process. So a full exchange uses up the tokens of both voters.
2. The record names both voters and a *witness*: the first other node of the site that answers at the stop, such as a spare, or else a gateway. A voter and the witness confirm it.
   Any two such sets, or one and a full exchange, share a node, so it is confirmed at most once.
3. If only one voter answers at the stop, or there is no witness, the record names one voter, who confirms it alone.
4. A change of the configuration discards the tokens, and a record needs the issuer's configuration to be its own, with at most three participants. No change can then bypass both.
5. The record also holds the tokens that the replica has issued, so that two replicas can stop at once. The file is deleted before the next process answers anything.
   If it returns with an old disk, that is the one permitted fault, and the peer's disk is intact. So these tokens expire when the own recovery ends. A peer that still runs gets a new one before that.
6. A token from disk counts only together with the witness. Otherwise two disks that are rolled back together would confirm each other. That exceeds the guarantees, but loses nothing while both wait for the third.

All this needs feature level 2: after a downgrade, an earlier release would leave the file and the variable outdated. Level 1 keeps the stop notice.

## Checks

`shard_log_stop_records.py` adds both kinds of restart to the membership simulation, with sites of up to six nodes, and old disks that often hold a record. A gateway runs the code of a node without a replica, which stands for it there.
Its first version passed 6,400 seeds, but proved little: a record that needs no confirmation passed 300 of them too. So three seeds in seven now replay a record on purpose, with random delays and cut links.
Of 180 such seeds, 71 fail without the confirmation, and 7 if either voter suffices. The three other mutations of the tokens fail none.
Seeds 0 to 6,999 pass. They replayed 8,867 records, confirmed 15,315, and omitted a silent voter 4,491 times. Seeds 0 to 2,799 passed again after [the last fixes](bugs/crash-during-resize-stops-shard.md).
`test_stop_records.py` has a scenario for each rule and each unsafe option, which loses a write only with the mutation.

On processes, two runs of `python -m tests.faults deaths` with three sites killed 30 nodes during resizes. No checker found a violation. Every shard had three serving voters, and the moves had ended, after at most 80 s.

## Cost

One small message per voter and heartbeat, within the probe's payload. One call per gateway, node and 5 s. A stop waits for one round trip, or 2 s if a connected voter is silent, and writes one file.
The shard pauses from the death until 0.9 s after the start.

## What still stops a shard

- **A crash within 15 s of another replica's death.** A and B commit an entry, A dies, and B's host returns to a snapshot from just before it. B and C, and every file of theirs, are then as if the entry had
  never existed. Only a third machine that learns of each commit could tell, which is a third acknowledgement.
- **A death during a restart, or before two at once, if the witness stops too** or there is none. A gateway on the dead voter's host is such a case. The rejected options above are the alternatives.
- **The death of one of two voters, although the demoted replica is back.** A tester kept a site down in this way, with a reboot of 20 s and one death. We let the surviving leader, which had never stopped, promote the learner by itself: `promote_learner_without_a_quorum`. One old disk then loses a write.
  The other voter was only cut off, and returns when the leader's disk is rolled back. Both then see what they see after a crash beside a dead learner, from which they must recover: that is the purpose of the demotion.
  So each such recovery would have to ask a fourth node, with a durable promise for a shard that it does not host. That was designed but not built: the node's absence would then block those recoveries, and its disk never catches up, so its rollback would count as a fault for ever.
