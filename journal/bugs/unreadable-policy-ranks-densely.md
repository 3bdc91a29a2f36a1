# A gateway that could not read `send_terms` ranked densely

**Found by** a run on separate machines, in which a gateway started before its nodes. On SQuAD, nDCG@10 is then 0.32 instead of 0.90, and only the response's `ranking` showed it.

**Cause.** An [expired permission](send-terms-copy-never-expires.md) to send term hashes counted as a prohibition. So did a damaged copy on disk.

**Fix.** Such a search gets a retryable 503 after the same wait for a renewal, so the SDK tries another gateway. A search that asks for dense ranking still works. So does every search
at a bank whose setting was last seen off, because dense is the ranking that it chose.

**Rejected.** Hybrid ranking from the stale copy, which can send hashes after the bank has forbidden them. A notice, which leaves the answer as bad.

**Cost.** Availability: once a bank's shard 0 has been unreachable for 9.5 s, its analysts get no default search of the other banks either.

**Tests.** `tests/gateway/test_term_policy.py`. The fault check's `ranking` checker no longer excuses any dense answer.
