# Bulk puts delayed model downloads

**Found by** a tester, before any release had the gateways' part of the fault.

**How it showed.** Beside a bulk load and searches, a gateway took 8 s instead of 1 to 2 s to download a new model. In simulated time, behind a long backlog of puts,
a model of 533 KB took 7.4 s, and 22.6 s for three gateways. A chunk times out after 10 s.

**Cause.** A download has one chunk in flight, and each chunk queued behind the puts in the node's background budget. Only the task's deadline of 15 s bounded the waits.
The gateways of one node share a pacer, so their waits added up, within the call. A node's own download had the same delay, but waits between its calls.

**Fix.** A chunk of a download waits no longer than it takes at the budget's minimum rate of 8 MiB/s, which is 31 ms. It is still charged to the budget.

**Cost.** While a download and other background work compete, they can together exceed the budget by that rate, once for the node and once for all its gateways.

**Test.** `test_backlog_of_puts_does_not_delay_a_download` in `tests/node/test_model_loading.py`.
