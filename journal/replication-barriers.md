# Barriers need not wait for a replica that has long been down

## Problem

A delete is acknowledged only when no replica can serve a read without it. The simple rule waits until
all replicas have applied it, or for a lease plus a drift margin (2.75 s) after the commit. While one
replica is down, that is 2.75 s for every delete, for hours. It also misses the target that writes resume
within 3 s of a crash, because the wait starts after the election.

## Options

| Rule | Delete with a replica long down | Safe |
|---|---|---|
| Always wait 2.75 s after the commit | 2.75 s | Yes; kept as the upper bound |
| Count from the last probe that the *leader* received | one round trip | No. A replica cut off from the leader renews its lease through the other follower. 3 of 1,000 random seeds catch it, and so does `run_lease_renewed_by_the_follower_alone` |
| Count from the last probe that *any* other replica received (chosen) | one round trip | Yes, below |

With real processes on a shared machine, deletes resumed 2.5 to 2.7 s after a node was killed (six runs),
and then took 6 to 9 ms at the median on one site, as with all replicas up.

## Proof

Let entry `i` be committed, and let `S` be a replica not known to have applied it. `S` serves without `i`
only under a probe that it sent at `t0`, for which `floor(n/2)` peers answered with an index below `i`.
Call that probe stale. Its lease ends at `t0 + lease`.

A *witness* is a replica other than `S` that reports how long ago a probe from `S` last arrived, at a
moment when it holds `i` durably. The leader is one, because it commits only what it has fsynced.

1. After its report a witness never answers below `i`. A committed entry is never truncated. If the witness
   loses its disk, it answers no probe until the leader has answered its recovery request. Either that
   answer covers `i`, and the witness answers probes with the borrowed index, or it came before the commit
   and made the leader discard the report.
2. So a stale probe that a witness answered arrived before the report, and `t0` is no later than the
   reported arrival time. A restarted witness reports its own start, which is later than any arrival at an
   earlier process. The leader subtracts the age from the time at which the report reached it, which can
   only move the bound later; so can a frozen clock at the witness.
3. `S` has `n - 1` peers, so any `n - floor(n/2)` witnesses include one that answered the stale probe.
   That is both other replicas for `n = 3`, and three of the four for `n = 5`.

Hence every stale lease ends within `lease` of the latest arrival time among that many witnesses, and the
leader may pick the witnesses with the earliest times. A probe sent after the commit is never stale, which
gives the upper bound. A replica that has applied `i` and restarts needs a new probe, sent after the commit.

## The drift margin

Requests carry the sender's clock. A fixed reference offset per sender would raise false alarms as the
clocks drift. A reference that follows every request would let many small freezes add up. So the reference
is the highest offset of the previous window, and a window lasts at least one lease. It therefore rises once
per lease at most, and at most twice the 0.1 s tolerance goes unnoticed. The margin is that 0.2 s plus 2% of
the lease for clock rates.

A sender that is new, or silent for about 50 s, has no usable reference, so its request drops the leases for
one probe round trip. Status first derived `caught_up` from the lease, so the status request itself could
have made it false; it now ignores such a revocation.
