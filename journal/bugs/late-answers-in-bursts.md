# A gateway answered a burst after its timeout (partly open)

**Found by** the fault check on saturated cores (seeds 26, 27, 35 and 802, and the short runs), and by a tester's burst of 250 batches.

| Cause | Fix |
|---|---|
| The timeout started when the event loop read a request, however long it had been in the kernel. | It starts at the kernel's timestamp. A search that has no time left then gets 429. |
| Each search of a refused batch got a task. | Only admitted searches get one. |
| A search was sent if congestion had taken up to half of its time, but its replies and response need about twice the turns. | The limit is a third. |
| A lagging gateway gave up on an unneeded site four turns early, and after three quarters of the time at the earliest. The audit record needs four more. | Eight turns, and half of the time |
| The wait for the audit record ended before its write had begun. | [Separately](lagging-gateway-withholds-responses.md) |

## Measurements

The machine had a load average of 55 to 110 on 32 cores. A client with prepared requests and blocking sockets sent 250 batches of 64 searches with `timeout_ms=300`, three times per build:

| | Slowest response, ms | Late | 503 "the disk is too slow" |
|---|---|---|---|
| Before | 512, 500, 453 | 250, 250, 250 | 200, 165, 162 |
| After | 209, 346, 189 | 0, 152, 0 | 0 |

The same client sent the fault check's burst eight times to each of three consortia in turn, with one site paused and ten busy loops on their four cores:

| | Answered | Late, or failed after half of the timeout |
|---|---|---|
| Before | 3,502 | 420 |
| With the first two rows and the last | 3,462 | 99 |
| With all | 3,543 | 0 |

The third and fourth rows were not measured apart. Without a paused site or the loops, all rows cost 2% of a burst's answers.

**Cost.** None was measurable per search. With all fixes for overload, `benchmarks.gateway_load --rates 700` on an idle machine took 0.94, 0.97 and 0.95 ms of CPU time, and 1.16, 0.92 and 1.01 without them, alternated.
While its loop lags, a gateway lists a slow site that it does not need as missing up to a quarter of the timeout sooner.

**Two faults of the first version.** It took the wait in the kernel for the length of the turns, so one pause of a third of the timeout refused searches that had time left. And the requests of one long turn
now had different deadlines, so they formed more batches, which lengthened the next turn. Such requests now share a batch if that costs at most a quarter of their time.

A tester had seen a starved gateway answer nothing. With 1,400 searches at 70 per second, and a gateway that shared its core with busy loops and other work:

| In time / late / refused or failed | 18 loops | 24 loops |
|---|---|---|
| Before | 624 / 450 / 326 | 223 / 508 / 669 |
| With separate batches | 149 / 111 / 1,140 | 196 / 45 / 1,159 |
| Now | 700 / 74 / 626 | 172 / 118 / 1,110 |

So most answers that were late are now refusals, and the timely ones are about as many. With 12 loops, every search was answered in time before and after.

**Rejected.** Replacing a late answer by 429 would satisfy the check, and help no user. One 429 for a whole batch would be cheaper, but changes the API.

## Every run of the fault check

Options, seeds and checkers are [as before](../promise-check.md), and all but the first run had the [new client](fault-check-counts-its-own-delays.md). Seeds 802, 26 and 35 had four cores, which other work shared.
The load average of the 32 cores is that at the run's end. No seed was repeated on the same code.

| Seed | Code | Load | Waiting searches that were late or failed | Result |
|---|---|---|---|---|
| 802 | e472152a, before these fixes | About 50 | 0 of 20 | Passed |
| 802 | 14a274bb | 97 | 1 of 172 | Passed |
| 26 | 14a274bb and a part of 047224e4 | 89 | 0 of 93 | Passed |
| 35 | The same | 121 | 37 of 146 | **Failed `deadlines`** |
| The six short runs | 047224e4 | 32, from 110 | | Passed |
| 35 | About 29b1b09c | 72 | 1 of 76 | Passed |
| 27 | The same | 51 | 2 of 184 | Passed |
| 802 | 7ca6ca10 | 34 | 1 of 17 | Passed |
| The six short runs | 7ca6ca10 | 52 | | Passed |
| 35 | 7ca6ca10 | 46 | 0 of 59 | Passed |
| 26 | 7ca6ca10 | 59, from 125 | 46 of 562 | Passed |

In the failed run, 20 searches of two bursts had `timeout_ms=300` and lacked their own site, whose nodes were starved, and 16 lacked it because it was late for a cutover. **No later change aimed at either,** so
the later passes may be due to the lower load. In the last run, one burst had 36 searches with 503 `timeout` and 49 late answers, and a search outside it still lost its response to the wait for its audit record.
Two further runs of seed 802 had frequent bursts and six busy loops, on the code before these fixes: the one with the old client failed, and the other passed `deadlines`.

**Open.** A refused batch still takes about 0.6 ms, so enough of them exceed any timeout. And a process that gets no CPU time at a deadline answers late:
`test_gateway_without_cpu_at_the_deadline_answers_in_time` in `tests/search/test_overload.py` is the expected failure. It replaces one that timed a burst, and passed or failed with the machine's load.

**Tests.** `tests/web/test_bursts.py` and `tests/search/test_turns.py`.
