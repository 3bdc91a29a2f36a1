# One hung disk delayed every barrier by a lease

**Found by** a tester. With one follower's fsync hung, a deletion of 256 records of 150 chunks timed out at every retry, and 96 records stayed shared.

**Cause.** A barrier waits until the last probe of each replica that lacks it has expired. A follower whose disk hangs kept sending new probes, although it could satisfy none. So each barrier took 2.75 s,
and that deletion sends 31 of them, one after another. A follower that catches up after a restart had the same effect.

**Fix.** A replica whose oldest unsatisfied probe has expired repeats its last probe id instead of taking a new one. Peers record an arrival only for a new id. A lease counts from the first sending of its id,
so [the proof](../replication-barriers.md#proof) holds as it is. No message changes, and a peer of release 0.2.0 only waits as before.

**Rejected,** by reasoning:

- Sending the halves of a split entry concurrently. It helps only this request, and lets one request put many long entries into one event-loop turn.
- Demoting the follower. That takes 15 s, and leaves two voters.
- Sending no probe. Probes also carry the answers that the peers' leases need.

**A wrong first version** could repeat an id for ever. Once the id is satisfied, further answers to it are ignored, so an expired target that a new leader had truncated was never replaced. A satisfied id is therefore not repeated.

**Cost.** A replica that has caught up needs one more round trip for its lease. Barriers are still slow for the first 5.25 s of a hang.

**Tests.** `tests/simulation/test_lagging_replicas.py`.
