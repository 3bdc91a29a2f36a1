# Changing the members without moving a version backward

## Problem

A version is released once `site_count - required + 1` sites have retired its predecessor, so that the rest
cannot reach `required`. A gateway that missed a membership change still counts coverage the old way.

## Options

**One site at a time** was the first guess, by analogy with Raft. It is not enough, because these quorums
are not majorities. Take 3 sites with `required` 3, and add a fourth: `required` becomes 4 and the retirement
quorum is 1. If the new site retires first, the new version is released while a stale gateway still gets
full coverage from the three old sites. The simulation finds such a violation when the margin below is set to 0.

**Keep `required` low until the next cutover.** Safe for versions, but it answers below `min_coverage`.

**Change the members in an activation record, and let the coordinator wait for both quorums.** Gateways
release a version by counting retired sites themselves, so the coordinator's wait does not hold them back.

**A margin in the record (chosen).** Every coverage quorum that may still be in use contains at least
`overlap` current members. A change sets `overlap` to `min(new required, overlap - removed sites)`, and the
record carries `retirement_margin = required - overlap`, which is added to the retirement quorum. It returns
to 0 when the next retirement completes. In the example, the quorum is 2 for one cutover. The same rule
covers a raised `min_coverage`. Only this option was built.

Witness majorities have their own rule: a majority of the configured sites and of the record's members, so
that new sites with no history cannot outvote the others. A site joins only once it stores every version.

## Limits

- If a removal takes `overlap` to 0, removed sites alone could serve a stale gateway. They must be shut down.
- An activation that only a lost registry and an unreachable site know of carries the old quorum. A
  membership change in that window is not covered, and the simulation does not combine the two faults.

## Quorums during a change

[deployment.md](../docs/how-to/deployment.md#a-bank-joins) has the steps. When the coordinators reload, the leader changes the record
one site at a time. A removed site leaves at once. A new site joins when it has built the active version
and stores all versions. Until the next cutover, the retirement quorum is enlarged so that it also blocks
gateways that still use the earlier membership. Searches keep the earlier number of confirmations, plus one per added
site, until a majority of sites holds the changed record and the leader has ruled out an activation in a lost registry.
That takes seconds if as many sites as confirm a search report no fence of a newer version. Otherwise it lasts until the
newest model at the time of the change is active.
