# Changing a shard's voters

## Problem

A starting replica waited for every peer, because its disk may be an old one. So with one node dead, another's crash stopped the bank
until an operator replaced the dead node ([bugs/dead-replica-and-restart.md](bugs/dead-replica-and-restart.md)). Replicas could not move either.

The remedy is to keep that wait and shrink the set: a leader demotes a silent voter, never below two. Both remaining voters then hold every
commit, so either recovers the other.

## Options

| Option | Verdict |
|---|---|
| Any one reply ends the recovery | Loses a write: A and B commit, A dies, B rolls back |
| A fourth voter as a witness | Needs another machine per site. Not built. |
| Single-step changes, as in Raft | Loses a write: A and B commit A's promotion without C. B rolls back, and recovers from C alone. |
| Joint consensus, which an abstract model had passed in 1.2 million runs | Unsafe with a fourth node, below. Not built. |
| **Single steps through a staging role** | Chosen |

**Why not joint consensus.** A appends the joint entry for {A,B,C} to {A,B,D} and sends it only to D. A restarts without it. D wins an election with
the votes of A and B. B acknowledges an entry of D and rolls back. B then recovers from A and C, whose logs do not name D, so D keeps B's
acknowledgement. With A's it commits the entry, and B and C elect a leader without it. The mirror image exists for an outgoing voter. I found both
by hand. Both need a role that recovery awaits *before* its holder can lead, and *after* it no longer can. With that role the joint
configuration adds nothing, and every quorum is a plain majority. A swap passes through four voters, which still tolerate one failure.

## Rules, and why they suffice

A replica is absent, a learner, staging or a voter. One entry moves one replica by one step. *Participants* are the voters and the staging replicas,
so the participants of a configuration include the voters of every adjacent one.

1. **A configuration takes effect when it is appended, and follows an empty barrier of the same leader.** The previous one and an entry of this term are
   then committed, and no lease predates them. So any candidate that can win uses the last committed configuration K or a successor of K.
2. **Recovery awaits the participants of the most up-to-date log.** A later committed configuration would be on two of them, and only one disk is damaged.
   So that log has K or a successor, and every possible leader replies. The earlier proof ([replication-recovery.md](replication-recovery.md)) then applies.
3. **If an awaited disk is empty and another has not yet recovered, recovery awaits the whole site.** An empty replica may be a former voter that was erased
   and added again, which is no fault, and so may coincide with one. A node without a replica answers as an empty one.
4. **Recovery borrows only the positions of voters.** Another replica cannot lead, so its uncommitted tail would block every election. Two rules keep all commits on
   replicas whose own logs list them as voters: a commit covers the configuration entry, and a demotion leaves a quorum that has every committed entry.
5. **A change of configuration revokes the lease and the probes in flight.** A probe's quorum overlaps only that of the next change.
6. **Barriers await participants,** and count witnesses for the smallest adjacent quorum. A learner holds no lease. It confirms each read with a majority.
7. **A staging replica repeats the exchange before it votes.** As a learner it may have missed a restart with a shorter `lease_duration_s`.
8. **A generation starts with the votes of all nodes of the site, and its first entry makes all replicas voters.** The longest surviving log may be a learner's.
   A running replica enters a later generation only through the exchange, which tells whether it is outdated.

A leader never demotes itself; it transfers the leadership first. The stop notice stays, because it covers a clean restart in the first 15 s. Its holder
discards it at any change of configuration.

## Simulation

`shard_log_membership.py` adds to the earlier workloads: sites of up to six nodes, random targets, erased and recreated replicas, short demotion timeouts, and
faults that strike as a configuration is sent. A seed has 40 virtual seconds of faults, with timed leases, snapshots, old disks and generations.

Seeds 0 to 15,999 ran 229,000 configuration changes, 147,000 elections, 70,000 snapshots, 23,000 erased replicas, 1.6 million acknowledged writes and 2.7 million checked
reads. One failed, from a fault of the workload (below). 16,000 seeds of the five earlier shard simulations passed too, before the last fix below.

It found four faults of mine:

| Seeds | Fault | Fix |
|---|---|---|
| 7 of 800 | After a snapshot, a staging replica took its configuration's index for 0, never repeated the exchange, and was never promoted | The index of the snapshot |
| 2 of 800 | The only survivor was a learner. Nobody campaigned, so it never heard of the new generation. | Recovery requests carry the term |
| 1 of 10,000 | A learner's reply from when it was empty was counted after its promotion. With one damaged disk that made a lost quorum, and closed the site. | A loss must be seen in two rounds in a row |
| A test | Every new replica repeated the exchange on the first generation, which cost the preferred leader its head start | An empty new group does not |

Six further failures were the simulator's. Four came from checking durability against the wrong configuration. In two, an old disk of one of two voters returned
while all later disks were empty. No replica can detect that, and only a gateway's position does, so the workload now excludes it.

Each rule was disabled in turn. Random faults miss those that need several events within milliseconds, so each has a scripted scenario too, in `test_voter_counterexamples.py`.

| Mutation | Failing seeds of 240 | Mostly reported as |
|---|---|---|
| Any one reply suffices | 11 | agreement |
| Promotion without staging | 0 | |
| Demotion without staging | 4 | barrier visibility |
| The own disk's configuration is trusted | 20 | a needless generation |
| One voter is allowed | not in the workload | |
| No barrier between changes | 17 | barrier visibility |
| Probes and leases survive a change | 65 | barrier visibility |
| Barriers omit staging replicas | 3 | barrier visibility |
| Learners hold leases | 102 | barrier visibility |
| An erased former voter's reply suffices | 0 | |
| Empty learners count as lost voters | 68 | a needless generation |
| One round shows a lost quorum | 0 | |
| An outdated learner is awaited | 0 | |
| A snapshot, a truncation or a restart keeps the wrong configuration | 116, 16, 128 | configuration |
| A commit need not cover the configuration | 4 | durability |
| The only other holder of a commit is demoted | 0 | |
| Positions of learners are borrowed | 10 | progress |
| Promotion without a further exchange | 0 | |
| A generation is entered without the exchange | 2 | progress |
| A learner cannot start a generation's log | 8 | progress |
| Stop notices survive a change | 0 | |

That a restore resets the configuration is tested on processes.

## On processes

`python -m tests.faults demotion DIR --seed 1 --duration 75 --sites 4 --shards 4 --coordinators 1 --documents 1000 --writers 2`, on four cores of a busy machine, through 6 rounds
and 10 cutovers. Each site loses a node until it is demoted, and then gets a second fault. No checker found a violation. The times include the start of the process.

| Second fault | Demotion after, s | Longest gap between searches, s | Between writes, s |
|---|---|---|---|
| One voter crashes | 15.2, 15.5, 15.3 | 2.5, 2.1, 2.8 | 4.4, 4.5, 5.2 |
| Both crash | 15.5, 15.6, 15.5 | 2.5, 2.1, 2.8 | 4.5, 4.9, 5.7 |
| One returns with an old disk | 15.7, 15.4, 15.3 | 2.5, 1.7, 2.8 | 4.9, 5.8, 5.3 |
| One returns with an empty disk | 15.6, 15.3, 15.4 | 2.5, 2.1, 0.9 | 3.7, 6.0, 6.3 |

These sites are small, so a large node adds its longer start. A run of 348 s with `run --demotions --seed 3` had 40 faults, among them partitions, full and corrupt disks and three
such demotions, through 24 cutovers, without a violation.

## Costs and limits

- A crash before the demotion has committed still needs both nodes, or `replace`. With three copies and old disks, no rule avoids that.
- If one of two voters dies, a returning learner cannot take over, as a paused voter could before.
- With two voters, two disks that are rolled back together are exposed only by the learner or a gateway. A starting replica therefore gives each learner 0.9 s to reply.
- A shard's first start, and each new generation, needs every node that hosts any shard.
- Each change costs the replicas one round trip without a lease, in which searches confirm their reads. A demotion and a promotion are two changes each.
- A shard with one replica cannot move: its old disk would recover alone.
