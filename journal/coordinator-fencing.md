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

## Failover as implemented

The leader rewrites one key every second, and a standby takes over after 3.5 s without a change. A leader
that reaches no majority of sites for 15 s, cannot store a model, or has a write that hangs for 15 s, resigns in favour of a standby.
So does one whose consortium file has an outdated `revision`, or [removes too many members](../docs/internals/versions.md#changing-the-members); a reload refuses such a file.
Between rounds, a leader also resigns if a standby reaches all the sites that it does, and more.

The registry needs no backup, because the sites are its witnesses. Epochs, round numbers and version
numbers are reserved at a majority of sites. A new leader reserves an epoch, reads a majority and repairs
the registry before it acts or answers. A running leader does the same when its registry is wiped or
rolled back. A leader with standbys confirms its epoch at a majority of sites before each answer, and gives 503 without one.

A new leader verifies the SQLite file's checksum. It renames a damaged file to `registry.corrupt` and rebuilds the
registry. In either store, an entry that fails to decode or to verify is logged and replaced in the same way.
If none of its manifests verifies, the registry is another consortium's, and all its entries are replaced.

If the holders of an interrupted version answer, but its download keeps failing for 3 s or takes 10 s, the next leader abandons the version
if a majority of sites lacks it. It waits otherwise.
