# Refused, broad and retried creations of watches had side effects

**Found by** testers.

**How it showed.** A watch that got 400 left events, and one that a bank refused left no audit record there. One user's broad watches delayed the others' new ones. Each failed attempt used the quota. A list of 1,100 large watches exceeded a frame, and closed the connections of other requests.

**Cause.** Events were recorded before the creation was decided. Baselines ran in the order of creation. The quota was charged before the scan, and lists were paged by count.

**Fix.** A lane's update waits for the decision. Owners take turns. Only a successful scan is charged, and a refusal is audited once. Pages end at 2 MiB, and an oversized reply of any method fails only its own call.

**Cost.** Events of a lane can wait for up to 4 s behind a creation.

**Tests.** `tests/watches/test_lane.py`, `test_failed_scans_do_not_use_the_quota`, `test_refused_watch_is_audited_once`, `test_large_watches_are_listed_in_several_pages`, `test_oversized_reply_fails_only_its_own_call`.
