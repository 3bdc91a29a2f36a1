# One bank's faulty link blocked a takeover

**Found by** the independent promise check.

**Symptom.** The coordinator lost its disk while one of three banks had stored an upload, and that bank's packets above 9,000 bytes
were dropped. No coordinator led for the 77 s of the fault, in 2 of 2 runs. 308960d led after 9 s.

**Cause.** A regression of [committing no version without weights](takeover-commits-without-weights.md). Each attempt
read the holder's small report, and failed at its download.

**Fix.** The takeover repeats the download for 3 s. It then abandons the version if a majority of sites, each fenced first, lacks the manifest:
no leader has committed it, or can. That is a second read, because the first may have ended before a slow site answered. If the newest record names
this version or a later one, it was committed before a restore. It is then kept, and its weights follow when the link heals.
Without such a majority or record the takeover waits, because the version may be committed.

**Rejected.** Omitting the holder's whole report, as if it were dead. The leader would abandon restored versions, then poll that site's record,
and resign to recover them, without end.

**Result.** The original case led after 9 s, and its variant with lost weights after 6 s; one run each.

**Cost.** Those seconds are the download's timeouts, 3 s per silent node. An interrupted version whose download needs over 10 s is abandoned too.
After a restore the takeover [waits instead](takeover-abandons-committed-versions.md); the first fix abandoned a committed version there.

**A slow holder.** A tester found that the 3 s bounded only failures. No coordinator led for 40 s while 17 MB arrived at 4 Mbit/s, and for 147 s at 1 Mbit/s.
After 10 s the download now counts as failed, and continues in the background. The first case led after 12.8 s, in one run.
Its tests are `test_slow_holder_*` and `test_takeover_waits_*` in `tests/coordinator/test_restores.py`.

**Tests.** `test_takeover_abandons_*` and `test_takeover_keeps_the_versions_of_a_restored_site_that_delivers_no_weights` in `tests/coordinator/test_recovery.py`.
