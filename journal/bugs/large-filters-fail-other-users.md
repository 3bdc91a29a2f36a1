# One user's long filters made a gateway refuse another user's plain searches (partly open)

**Found by** a tester of the [fixes for bursts](late-answers-in-bursts.md).

**Symptom.** One user sent filters of 32 fields with 1,000 values each on 64 connections, to a gateway with one core. Over half of another user's plain searches got 429.

**Cause.** Encoding such a filter takes 26 ms, or 59 ms with umlauts, and one was encoded in every turn of the event loop. A plain search needs several turns before its fan-out, and waited in the same queue.
Counting the JSON values of each body took another 3 to 4 ms, for all bodies that arrived together.

**Fix.** A large request uses up one further turn per 2 ms of its CPU time, up to eight, in which other searches advance. That wait has its own `TurnQueue`.
The values are counted exactly only if the body's commas and brackets exceed the limit, which lowers the decoding from 4.6 to 1.3 ms.

Each cell lists the plain searches that were refused in runs of 12 s, at load averages of 15 to 83 on 32 cores. The rows accumulate.

| | ASCII values | With umlauts |
|---|---|---|
| Before | 17 of 30 | Not run |
| Further turns, in the common queue | 1 of 54, 1 of 56 | Not run |
| The cheaper count | 1 of 55, 0 of 57, 1 of 52 | 5 of 43 |
| A separate queue | 0 of 65, 0 of 65 | 1 of 57, 0 of 56 |

**Cost.** The large searches lose nothing: 226 and 247 were answered, and 190 before. A queue of large requests no longer counts for the early refusal, so admission and the limit of a quarter of the timeout bound it.

**Still open.** One filter is encoded in one turn, so each wait of a plain search for a timer or a reply can grow by that time. Its slowest response took 0.9 s.
Encoding a field per turn would need an asynchronous `create_selection`, which was not tried.

**Test.** `test_plain_search_gets_several_turns_between_two_slow_filters` and `test_slow_request_uses_up_a_bounded_number_of_further_turns` in `tests/search/test_turns.py`.

**Expected failure.** `test_largest_filter_is_encoded_in_several_turns`, in the same file.
