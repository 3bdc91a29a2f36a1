# Generations of a shard

**Problem.** A shard that lost acknowledged entries went on with the same terms, log indexes, rows and revisions. Only a restore from
nothing marked the break, and only between the replicas of one shard. Eleven bugs followed from that; each has a file `bug-*.md`.

## Options

| Option | Verdict |
|---|---|
| `replace --accept-data-loss` writes a new `generation` file | Misses disks that are emptied by hand. It cannot tell the surviving replica, which must join, from a returning disk, which must not. Not built. |
| A random history id in the first entry | Covers only a total loss. After a partial one, both histories have the same first entry. Not built. |
| A list of branch points, against which a returning log is checked | Must survive compaction, and a log alone does not tell what its replica has applied. Not built. |
| Repair a returning disk automatically | It may hold the only copy of the lost data, as when three volumes were merely not mounted. Rejected. |
| **The generation is the high bits of the term** | Chosen. Log matching, votes and the stored term need no new field, and older logs are generation 0. |

docs/internals/replication.md lists the rules.

## Why they suffice

1. An acknowledged entry is on a majority. So it can vanish only if a majority has lost entries. A replica knows that of itself
   unless its whole disk was rolled back, and keeps knowing until it has caught up. It asks all peers in every round until then,
   so one of that majority sees the others and starts a generation. Only a replica that has lost entries does so. Replies from
   different times therefore cannot add up to a false majority of three.
2. The first entry of generation G needs every vote, and a vote needs a durable term. So once that entry exists, a disk with a
   lower term is not one that took part. If it has entries, it is excluded. If it has none, it counts as lost.
3. A disk that returns before that entry takes part in the election. Its restart cancels a vote of its predecessor. The leader
   sends the entry only when it is durable, so no peer can receive an entry that the recovery exchange has missed.

A rollback of a whole disk is invisible from inside. Gateways therefore follow each shard's committed position by a long poll.
Returning it with each write would have needed the gateway's processes to share a file, and would miss policy changes and approvals.

## Simulation

`shard_log_generations.py` adds to the usual faults: any subset of the disks is emptied, cut or loses its database, and one disk
at a time returns from an earlier generation. It checks agreement within each generation, that a read which lacks an acknowledged
entry is of a later generation, one leader per term, and progress once outdated nodes are replaced.

The first run failed 5 of 3,000 seeds:

- One was a fault of the rules. An old disk *without entries*, from the start of an earlier generation, counted as intact beside an
  emptied one. The last sentence of point 2 is the fix.
- The others went away with a correction of the checker. In the one that I traced, the new generation committed an entry that the
  survivor held uncommitted, which is legal. States are now compared by the replica's generation, and not by the entry's.

Then seeds 0 to 11,999 passed, as did 3,000 of the existing simulation, in which no generation after the first may exclude a disk.
Random faults expose the removal of the exclusion, of `log.synced` and of the wait for the first entry. They did not expose that of
the unanimous vote in 2,000 seeds, so it and the cancelled vote have a scripted scenario. The leader's fsync before its first
message has only the argument above. Generations that `min_generation` or a gateway causes are tested on real processes only.

## Costs

- One unsynced 32-byte write per group commit, and up to 20 small calls a second from each gateway to each node during writes. Not measured.
- Two visibly lost disks of three close the site, even if the third has every entry.
- A replica that starts with an empty log discards that shard's vectors, the node's segments that cover them, and the retired index.
- After a total loss, the wall clock must be later than the start of the lost generation.

## Faults that an independent test of this change found

- Status advised replacing a returned disk that held the only copy of lost writes. `replace` now refuses that while the site is closed.
- A gateway copied the strictest policy of an emptied site, and imposed it on a later restore. Such a copy is now ignored there.
- A later generation of one shard confirmed a restore by an earlier release, which stopped the intact shards of generation 0. Only the
  restore's own generation confirms it now.

## The rules and their reasons

| Rule | Purpose |
|---|---|
| A replica *has lost entries* if its log is new, or ends before the position in `log.synced`. It remembers that across restarts, until it has caught up. | Tells damage from a torn write |
| Such a replica starts a generation if a majority of the voters has lost entries, if no log has an entry of the present generation, or if `min_generation` is higher. | Any acknowledged entry may be gone |
| A leader starts one if it lacks an entry that any gateway has seen committed. The term, the index and a random id of that term's leader identify the entry. | Rolled-back disks look intact, and use terms and indexes again |
| The first leader, which may be a learner, needs the vote of **every node** of the site. It sends its first entry, which makes all replicas voters, only after its own fsync. | Every disk holds a term of the generation, and the longest log is kept |
| No recovery exchange ends while a voter has entries, and a term below the generation of another member's last entry. | That disk is from before the loss. Its peers treat it as a dead node. |
| Such a member joins the generation, as one that has lost entries, if a peer's history contains its last entry. | A volume that was mounted late equals a cut log |
| No lease is granted until the generation has an entry. | No read precedes the closure |
