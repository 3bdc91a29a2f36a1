# A paused or cut-off gateway sent term hashes after `send_terms` was turned off

**Found by.** Independent tests of the code's assumptions about its libraries (the pause) and of the known limits (the partition).

**Symptom.** A search sent after the acknowledgement was ranked hybrid, and another site returned `matched_terms`: in 4 of 17
attempts after a pause, and always at a gateway that could not reach its nodes.

**Cause.** The gateway's copy of the setting, and the file that restores it at a start, had no age limit. The change only slept
for 3 s.

**Fix.** The permission is a lease of 9.5 s from the sending of the read, and the change waits 10 s. With an expired copy, a
search waits for a renewal for a quarter of its timeout, at most 2 s, and then ranks densely. A stored `true` permits nothing
until shard 0 confirms it.

**Rejected.** A lease of 3 s would keep the change's duration, but is about as long as an election, so the crash of one leader
could change the ranking. Refusing the search would keep the former check, but break the guarantee that a search filtered to reachable sites
succeeds while a majority is up. Acknowledging the
change only once every gateway has confirmed it needs a list of gateways, lets one dead gateway prevent the change, and leaves a
cut-off one sending hashes meanwhile.

**Cost.** A change of `send_terms` takes 10 s instead of 3 s. A gateway without shard 0 ranks densely, and says so in `ranking`;
it cannot tell that outage from a partition behind which the setting was turned off. The fault check required hybrid ranking under
every fault. It now accepts dense ranking only when the gateway itself had a fault, or its site had one at least 7 s earlier and
has not had 5 s to recover, and verifies the scores for the stated ranking.

**Test.** `tests/gateway/test_term_policy.py`; `tests/faults/test_ranking_checker.py` for the limits of the check.

An independent review found the fault check's first exemption too wide: it accepted dense ranking after one node's fault, or
another gateway's. It now needs a fault of the answering gateway, or 7 s throughout which two of its site's nodes had a fault,
were separated from it, or were recovering. A second review found the first 15 s for recovery too generous after a pause. The review also proposed to require the wait for a renewal; a search inherits that from its batch, so it is not checked.
