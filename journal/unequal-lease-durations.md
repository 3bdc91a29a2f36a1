# A lease lasts as long as the shortest setting in its group

## Problem

A replica timed its lease by its own `lease_duration_s`, and the leader waited for a silent replica by the leader's.
During a rolling change from 2.5 to 20 s, a restarted and then isolated follower served a document after its delete
was acknowledged. The manual said to stop the site, while the runbook said to run a rolling restart.

## Options

Only the last was built. The second is tested as a mutation of it.

| Option | Result |
|---|---|
| Delete the setting | Safe, but sites with long pauses lose their only remedy |
| A probe's answer carries the answerer's duration | Unsafe. A replica holds a 20 s lease, both peers restart with 2.5 s, and neither knows of that lease. `disable_lease_duration_limit` shows it. |
| Barriers wait for the longest duration ever announced | Needs that value to survive restarts of all other replicas and a lost disk, and a rule to lower it again |
| Barriers always wait for the maximum, 25 s | A dead replica would stop deletes for 25.7 s instead of 2.75 s |
| Every lease uses the shortest setting of the group (chosen) | No stored state, because the recovery exchange already reaches every peer |

## Proof

The invariant: once a process `L` has completed its recovery exchange, no replica `S` holds a lease or an
outstanding probe that is longer than `L`'s setting. Only such a process can lead, so its own barrier wait suffices.

1. If `S` started first, it received `L`'s recovery request. If `L` did, `S` received `L`'s reply before it sent a
   probe. Both messages carry the setting. When that shortens `S`'s duration, `S` drops its lease and its probes
   before it answers.
2. A recovery message may be a delayed one from an earlier process, so it only ever lowers the value for its sender.
3. The value rises only on the answer to a probe that `S` sent after that peer's last recovery message. The process that
   answers is the one that sent that message, or a later one.
4. A probe's expiry is fixed when it is sent. A longer duration thus applies only to probes sent after the process with
   the shorter one has ended, and those cover every barrier that it acknowledged.

Step 1 needs the exchange with *every* peer. A rule that lets a replica recover without a silent peer must also wait
out that peer's longest possible lease.

Heartbeats and election timeouts follow the shortest duration too. Without that, a replica set to 20 s sends a heartbeat
every 2.5 s to peers that campaign after 0.9 s: with 2, 6 and 20 s, two of the six assignments failed the test for
needless elections and lease lapses.

## Results

Before the change, 20 of the 38 tests in `test_shard_log_lease_changes.py` failed. After it, none did, nor did any of
4,000 seeds with 47,379 changes of the setting, 99,043 barriers and 330,083 reads under a lease. Shortening the setting
costs each other replica one probe round trip without a lease.
