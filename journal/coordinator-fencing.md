# Fencing a coordinator whose registry can be lost

## Problem

A deposed leader must not commit or answer, and the registry that elects it may be wiped or restored from a
backup at any moment, also under a running leader. Failover must take under 10 s.

## Options

| Option | Outcome |
|---|---|
| An etcd lease, with writes conditional on a revision | Not built. A wiped or restored etcd reuses revisions, and SQLite would need its own lease mechanism. |
| One key whose random value changes with every write of the leader | Chosen. One compare-and-swap detects a takeover, a wipe and a rollback, on both registries. A swap with an unknown outcome can be repeated at another etcd member, because finding the new value proves success. |
| Confirm the epoch at a majority of sites for every request | At first used only after an interruption (below), because it cost a log write at every site. [Now always used](bugs/deposed-coordinator-lists-old-versions.md), as a read. |

The chosen option writes once per second for ever, and etcd keeps every revision until it is compacted, so
the client compacts to the last 10,000 revisions.

Checked in etcd's documentation and source: key-value calls are strictly serializable; a timed-out call may
or may not have happened; a `VALUE` comparison on an absent key always fails, so absence is tested with
`create_revision = 0`; requests are limited to 1.5 MiB; the gateway uses base64, and does not support
authentication by common name. The contract suite ran against etcd 3.4.23 only.

## What was wrong

**The fence alone is not enough.** I expected a restore that matches a paused leader's fence to be too
unlikely to matter. The simulation of the whole coordinator produced it within its first 500 runs: the leader
pauses, a backup is taken, a standby commits two versions, the backup is restored, and the old leader resumes
with a valid fence and lists only version 1. Its writes were harmless, because the sites refuse its epoch,
but the answer was wrong. A leader then counted gaps of over 2 s between checks of its fence, and after one it
confirmed its epoch at a majority before it answered. Stepping down instead would have been simpler, but an
etcd election would then fail the running round. That assumed that no takeover, commit and restore all
happen within 2 s, which a tester disproved.

**A progress report cannot confirm the active version.** After a takeover, an activation may be known only
to a lost registry and one site. So while a committed version newer than the active one predates the term,
`required` sites must confirm that they have not retired the active one. The first version asked for
progress reports, which an isolated node answers from stale state; it now uses the linearizable witness
read. That read carries all manifests, which is acceptable only because it is limited to this window.

**A data directory removed under a running coordinator** was repaired for the registry, but downloads and
uploads of weights answered 500. Only the real cluster showed this.

## Figures

3 sites of 2 shards on a 32-core machine shared with other work (load average 30 to 160).

| Measurement | Result |
|---|---|
| Failover: leader killed, paused, killed and wiped | 3.57 s, 3.38 s, 3.77 s (the takeover timeout is 3.5 s) |
| First answer after SQLite was rolled back or wiped, 4 trials | 0.31 to 0.37 s |
| Idle leader | 0.6% of a core |
