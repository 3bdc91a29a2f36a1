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

## Rollouts and recovery as implemented

### Rollout

1. The newest committed model becomes `building`. Models that arrive meanwhile wait.
2. The coordinator activates it when every site is ready. After `rollout_timeout_s`, `ceil(site_count * min_coverage)` sites or the retirement quorum, whichever
   is more, suffice, plus one spare if that still leaves a site out: 37 of 40 by default. It keeps waiting while a ready bank's searches need a late site for their coverage.
3. Each site [fences and retires](majority-confirmation.md#the-rollout-as-implemented) the old version. Gateways rerun the affected searches under the new one.

A late site is listed as missing in searches until it has built the active version. Its puts fail until its nodes have the weights, which they
fetch from a coordinator or another member.

Every search, also one with a site filter, needs a *confirmation quorum* to confirm that its version is current: a majority of the sites, or fewer
if `min_coverage` requires fewer, but at least half. The *retirement quorum* intersects every such set. They are 21 and 20 of 40 sites.
A gateway applies the higher of its own `min_coverage` and the coordinator's.

After an upgrade during a rollout, searches need confirmations from the whole minimum coverage until every member has answered the new leader or the rollout ends.
If a removal leaves fewer sites before then, they get 503 until it ends.

### Routes

All but the last row need the coordinator's token. A standby forwards requests to the leader. During a
takeover, or without a registry, the answer is a retryable 503. Each `POST` accepts `Idempotency-Key`.

| Route | Result |
|---|---|
| `POST /v1/rounds` | 202 `{"round": 4}`; 409 while one runs, except that it cancels the [round after the first load](../docs/how-to/train.md#run-a-round). The next scheduled round is `round_interval_s` after this one's start. |
| `GET /v1/rounds/{round}` | `state` (`running`, `committed`, `failed`, [`unknown`](../docs/internals/versions.md#failed-and-unknown-outcomes)), `contributors`, [`statistics_contributors`, `training_skip_reason`](../docs/internals/training.md#the-two-sums), `model_version`, `phase`, `awaited_sites`, deadlines, `failure_reason` |
| `GET /v1/rounds` | `{"rounds": [...]}` |
| `GET /v1/models` | `active_version`, and each version's state and manifest |
| `GET /v1/models/{version}/weights` | The safetensors file, fetched from a site if the coordinator lacks it |
| `POST /v1/models` | Body: a safetensors model of up to 1 GiB. 202 `{"model_version": 9}`; 400 unless it loads and encodes to finite unit vectors of at most 1,024 dimensions |
| `POST /v1/rollbacks` | Body: `{"version": 3}`. 202 `{"model_version": 9}`; 409 for a rejected version, or one above 1,024 dimensions |
| `GET /v1/status` | `leader`, `record`, each site's builds, `estimated_remaining_s`, `blockers` in words, `running_round`, `next_round_time` |
| `GET /livez`, `/readyz`, `/metrics`, `/openapi.json` | Local to each coordinator. `/readyz` succeeds while it leads or knows the leader. |

`active_version` never goes backward, also in relation to search responses. The coordinator waits up to 2 s
for a version that is released while no newer one is, and otherwise reports null. No model is then `active`:
the record's version shows as `building` during a retirement, and as `committed` while too few sites answer.

### Registry and failover

The registry is a SQLite file for one coordinator, and etcd 3.4 or later for three. Give the coordinators
their own etcd cluster: they compact its history. etcd's JSON gateway cannot map a certificate to a user,
so access is controlled by `--client-cert-auth` alone.

A standby takes over 3.5 s after the leader's last heartbeat. A leader also [resigns](#failover-as-implemented) if it cannot reach a majority of sites, cannot
write, or has an outdated consortium file.

The registry needs no backup: the leader rebuilds a lost, old or damaged one from a majority of sites, and keeps a damaged SQLite file as `registry.corrupt`.
It replaces all entries of another consortium's registry.

| Event | Effect |
|---|---|
| The leader fails during a round | The round commits if the next leader finds its manifest at a site, and fails otherwise. |
| The leader fails during a rollout | Builds continue, and the next leader resumes. The rollout timeout and the schedule continue; the failover does not count, nor does a step of the clock. |
| The registry is lost | Versions, weights, rounds and idempotency keys are recovered; for failed rounds, the last 1,024 keys. Round times and failure reasons are not; `skipped` versions show as `retired`; the rollout timeout and the schedule restart. |
| A majority of sites is down | No round starts, no version commits, and no coordinator can take over. |

#### Sites that lost state

A site whose shard 0 has [lost writes or was restored from nothing](../docs/how-to/backup.md#reopen-the-site) is *recovering*. It counts toward no majority,
confirms no search's version, and cannot be reopened until the leader has [repaired it](recovering-witnesses.md#recovery-as-implemented). That needs a majority of intact sites, or an answer from every site.
Without an intact majority, nothing commits. `tenbridge status --coordinator` names the recovering and absent sites.

Start or restore an absent site, with empty disks if need be, or [remove it](../docs/internals/versions.md#changing-the-members). Versions that only a removed site holds are lost.

#### Full recovery

A new leader that finds no intact majority, or none that holds the active version, reads every configured site. It publishes one rollback to the newest version
with weights that is not above the last active one; failing that, to a later one or the untrained model. It activates the rollback at once, so sites without an index of those
weights are missing until they have built one.

The number is `max(highest + 1, Unix milliseconds)`, so the coordinator's clock must not be behind the previous full recovery.

Versions that were building or waiting become `skipped`; roll back to one to use it. Versions whose weights no backup holds stay listed, and their download gets 503.
Numbers of rounds that no site remembers are used again. An interrupted full recovery is repeated, with a further rollback.

#### Failed and unknown outcomes

Once a site has been sent a manifest, a later leader could find and commit it. So a leader that cannot store a model at a majority *abandons* its
number, and reports a failure only after a majority has stored that decision.

| Operation | Until then | Afterwards |
|---|---|---|
| Round | It ends as `unknown`. The SDK's `wait_for_round` and `round --wait` keep waiting. | `failed`, or `committed` if the registry was lost first |
| Rollback, upload, or any `POST` whose leader fails | 503 `outcome_unknown` | Repeat it with the same `Idempotency-Key`, as the SDK does. It takes effect once. |

A full recovery lists a failed operation's version, as `skipped`, only if a backup holds its manifest and no site has kept its abandonment.

### Changing the members

[deployment.md](../docs/how-to/deployment.md#a-bank-joins) has the steps. A removed site leaves at once. A new site joins when it has built the active version
and stores all versions. Searches need the earlier number of confirmations, plus one per added site, [for seconds](membership-changes.md#quorums-during-a-change), or at worst until the newest model is active.

Add fewer than half of the sites per reload. Half of the members can confirm a search, and no retirement reaches a removed one. So **a file that removes half of
the members or more is refused**: a reload keeps the running file, and a coordinator that starts with it does not take over. Remove them in steps, and shut each
step's sites down before the next. Of two members, none can be removed before a third has joined.

The journal lists the [simulations](rollout-simulation.md#commands-and-times-of-release-010) that check these rules.
