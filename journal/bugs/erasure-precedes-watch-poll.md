# An erasure just after a write lost a watch's event

**Found by** testers, with a requested erasure, the pass after a replica's move, and the pass that a clock step starts.

**How it showed.** A document matched when its watch was created, stopped matching, and matched again. An erasure before the next poll removed the version in between, and no event came.

**Cause.** That version is the only evidence, and a pass erased every row that was dead when it reached it.

**Fix.** A pass fixes its log indexes, and then waits until its newest overwrite is 60 s old, which is the promised time of an event. It leaves later rows to the next pass.
If an administrator waits for a receipt, it waits for only two poll intervals. A pass without a recent overwrite does not wait.

**Rejected,** by reasoning:

- Waiting for the pollers' positions. Only the replica that a poll reaches sees them, and after a move the polls go to a replica that has seen none.
- Sparing young versions until the next pass. They would stay for a second interval, which leaves no time within the deadline.
- An event for every match with an erased history. A reload and an erasure during one outage would give up to 50,000 false events per watch.

**Cost.** A receipt takes up to 2 s longer with four members, and 20 s with 40. An unrequested pass ends up to 60 s later, and at most an eighth of the deadline.

**No fix is possible** for a watch that is delayed beyond that wait. The watched bank must erase the text, and does not store the watch, so nobody can decide any more whether the text matched.
`test_rewrite_and_erasure_before_a_late_baseline_give_no_event` stays an expected failure.

**Tests.** `tests/watches/test_erasures.py`, and `test_erasure_directly_after_a_renewed_match_loses_no_event`.
