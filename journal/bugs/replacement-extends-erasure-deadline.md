# Each replaced node extended the erasure deadline

**Found by** a tester of recovery.

**Symptom.** With `erasure_deadline_s=100` and nodes replaced after 33 and 78 s, the second one held an overwritten text after 108 s, at a healthy site.

**Cause.** An empty node starts a new schedule, and then copies its peers' dead rows. The pass after such a copy was due only at a site that had been resized. It was also
due only after a snapshot, although a replayed log brings the same text.

**Fix.** Every replica that starts empty is checked once it has caught up. If its shard has ever removed a row, a pass starts. The pending check survives a restart.

Status also omitted the problems of a node that serves no shard, such as a learner's overdue erasure. It now lists them.

**Rejected.** Taking the peers' schedule needs a new message, and the peer that sent the rows. A pass after every empty start would also run at each new site.

**Cost.** A replaced node compacts its databases and rebuilds its segments at low priority soon after its start, instead of up to 12 hours later. It was not timed.

**Test.** `test_empty_node_erases_the_dead_rows_that_it_copies_without_a_further_interval` in `tests/erasure/test_obstacles.py`.
