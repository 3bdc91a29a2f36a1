# A resize's restarts failed searches, and its copies delayed a round

**Found by** the [run with 400M documents](../the-400m-tail.md#hard-cases), at 3,000 queries/s.

**Symptom.** As the largest site began to grow from 9 to 12 nodes, 61 searches failed within half a second. The round beside it took 113 s instead of 39.

**Causes,** from that run's logs and traces:

1. The planner restarted one node of each replica set at once. Three logged their restart within 15 ms, and the first failed search began 0.1 s later. The site then needed 200 to 400 ms for other banks.
   The death of one node per site had missed nothing in its first 10 s, under the same load.
2. All 61 came from that site's own gateways, whose searches took 600 to 800 ms. Each waited for a [clock probe](frozen-host-serves-deleted-document.md) at the routing node, and then for another at each further node, through the same saturated event loops.
3. By reading: a stopping node closed its connections with searches in flight. Another replica repeats such a search from its start, which a long one has no time for.

**Wrong guess.** The restarts did not delay the round: the first came after 57 s. Two sites were moving replicas, and each page of a round's sample queued behind the copies in the background budget, for up to 225 s per sample.
That is the likely cause; the run has no trace of the round. In simulated time, a backlog of 60 s delayed a sample of 2 MB by 60 s.

**Fixes.**

- One node that serves restarts at a time. Nodes without shards still start together, and a restart that replaces a dead node does not wait.
- The probe runs during the scan, and only the reply waits for it.
- A stopping node refuses new searches, and gives the running ones up to 5 s. Callers then avoid it.
- A sample is paced at no less than 8 MiB/s, like a model's download. The simulated one now takes 0.24 s at most.

**Cost.** A resize restarts its nodes in turn: each took 7 to 15 s in that run. The fixes were not run at that size.

**Tests.** `test_one_serving_node_restarts_at_a_time`, `test_stopping_node_answers_its_running_search`, `test_draining_refuses_new_calls_and_awaits_the_running_ones`, `tests/search/test_clock_check.py` and `test_copies_of_a_move_do_not_delay_a_sample`.
