# A large write was sent to the followers again and again, and found a new leader late

**Found by** two testers.

**Symptom.** While a leader paced bulk puts, the gateway wrote 4.2 bytes per body byte, and its memory peaked at 2 GB. After a leader stopped without
closing its connections, a put of 270 KB waited 3 s, and a small one 1 s.

**Cause.** The only way to learn who leads was to send the whole request to another node. A delay of up to 2.5 s by size limited the copies, and delayed the failover.

**Fix.** After its first attempt, a request above 4 KiB goes only to a node that has answered `probe_leader`, which has no body. The delay by size remains only
once a node of release 0.2.0 has refused the probe.
A full send queue to one node also ended a call without asking the others, which a tester found by reading. It now counts as that node's failure.

**Rejected.** Not asking the followers while the leader answers pings: a leader that has lost its followers answers them too.

**Result.** With 500 documents, the delay after a leader's pause is 1.0 to 1.5 s, as for one document. That is the election timeout of 0.9 s, so the reproduction,
which expects 0.62 s, still fails. That figure holds for a follower's death, and the manual now gives both. A shorter timeout would start elections whenever a busy leader pauses.

**Cost.** One more round trip within the site after a change of leader, and two probes per second and follower for each waiting write.

**Test.** `tests/transport/test_leader_probes.py`. `test_silent_leader_delays_a_write_no_longer_than_a_silent_follower` is an expected failure.
