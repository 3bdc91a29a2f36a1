# One bank's faulty link blocks a takeover

**Found by** the independent promise check.

**Symptom.** The coordinator lost its disk while one of three banks had stored an upload, and that bank's packets above 9,000 bytes
were dropped. No coordinator led for the 77 s of the fault, in 2 of 2 runs. 308960d led after 9 s.

**Cause.** This regression is the cost of [committing no version without weights](bug-takeover-commits-without-weights.md). Each attempt
reads the holder's small report, and fails at its download.

**Still open.** Undoing that fix would commit a version that no site can build whenever the holder fails during a takeover. Omitting the holder
after several failures needs state across attempts, and a new choice of the record, which may come from that holder. It was not tried.
The test also shows that the takeover ends once the holder is unreachable.

**Expected failure.** `test_takeover_ends_while_the_only_holder_reports_but_delivers_no_weights` in
`tests/known_issues/test_recovery.py`.
