# Watches judged earlier writes under the current policy

**Found by** testers.

**How it showed.** A document that a share filter or a released field revealed during a delay gave no event, and an old match gave one after a filter changed. Each change also returned all old matches again, which delayed every watch of that bank.

**Cause.** A bank kept no earlier policy, and a position was valid under one policy only.

**Fix.** Shard 0 keeps its last 64 changes, with their times. A position of an earlier period starts a scan that returns only what the changes have revealed.

**Cost.** Feature level 2. Each scan of a shard carries up to 256 KiB of history.

**Tests.** `test_late_baseline_reports_what_a_policy_change_has_revealed`, `test_each_write_is_judged_under_the_policy_of_its_time` and `test_policy_change_returns_only_what_it_reveals` in `tests/watches/test_watches.py`.
