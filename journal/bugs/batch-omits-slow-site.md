# A batch omitted the largest bank and reported success

**Symptom.** `search-batch` found none of 1,000 stored IBANs, and exited with 0. The other sites met the minimum coverage, so each search had a response, and only errors were repeated.

**Reproduction.** Three sites with `min_coverage=0.6`; one holds 376,000 notes with IBANs of one bank code, written in groups. The first two attempts found everything:
the fault needs grouped IBANs and a trained model. Then a search takes 11 ms alone, and 64 of them exceed what a busy site can do in their shared timeout.

| Nodes of the large site | Before: found, seconds | After: found, seconds |
|---|---|---|
| Six cores, shared with the other sites (one run) | 936 in 7.1 | 1,000 in 9.1 |
| One core, shared with two busy loops (three alternating runs) | 0 in 3.1, 6.5 and 6.3 | 1,000 in 19.2, 17.0 and 18.7 |
| The same, and a third site paused (one run each; the earlier code ran first, before the gateway found that site unreachable) | 1,000 in 118, exit code 0 | 1,000 in 36, exit code 1 |

**Options.**

- Sending `min_coverage=1` turns the omission into an error that is repeated already. But one bank that is down then fails every search, and each group of 64 starts at full size again.
- Repeating partial responses like errors makes a site that is down cost a retry timeout per 64 searches, and no search ever completes, so a slow second site is never recovered.
- Chosen: the request size carries over between groups, and doubles after a request that used under a quarter of its timeout. A site that even single searches lack for the
  retry timeout is recorded as down, and causes no repetition. One single search per group probes it, because a site that has returned may still time out in a large request.

**Cost.** In the simulation of `tests/client/test_batch_repetition.py`, a slow site costs one wasted request of 64 searches, and a site that is down one retry timeout per call.
A response that waited for a paused site says nothing about the load, so with a paused and a slow site together the size oscillates, and about twice the searches are sent.
