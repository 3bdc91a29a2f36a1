# Puts were paced by their number of documents and bytes, not by their cost

**Found by** a tester (single puts), and an earlier review (numbers).

**Symptom.** 64 clients that each put one document of 250 KB made another bank's searches fail for 10 of 15 s. A bulk load of tables of numbers failed
its searches with a term or identifier.

**Cause.** A search first indexes the rows that await the term index's builder. Only puts of several documents waited for that backlog. The backlog
was counted in bytes, and one entry could hold 1 MiB, although a MiB takes this long to index:

| Content | ms | Estimated cost, in multiples of prose |
|---|---:|---:|
| Prose; e-mail addresses; Chinese | 18; 24; 38 | 1.0 |
| Case notes with a date, an account and an amount | 21 | 1.3 |
| Statement lines | 57 | 3.2 |
| Numbers of 12; 8; 5; 4 digits | 40; 68; 162; 250 | 2.5; 4.1; 8.0; 11 |
| Numbers of 3; 2 digits; the latter in a field | 464; 381; 481 | 17; 24; 24 |
| Numbers of 2 digits between commas; hexadecimal words | 107; 111 | 24; 4.1 |
| Numbers of 3 Arabic-Indic digits | 251 | 10 |

**Fix.**

- `estimate_indexing_cost` adds the square of the digit groups in each 256 bytes, because each run of groups is a key. It takes about 1 ms per MiB, or 3.5 in other scripts.
  The backlog and the admitted puts count by it.
- A put of one document is paced above a cost of 16 KiB. Each order of magnitude has its own queue, so a note does not wait behind a load.
- From level 2 on, the leader has the gateway halve an entry above a cost of 2 MiB. The decision is a log entry under the put's key, so every retry is split alike.
- While searches arrive, a put that has waited for 15 s passes a full backlog only if no build has made room in that time.

**Rejected.** Smaller entries at the gateway would change the idempotency keys of a request that is retried across the upgrade. The size of the last
build's index would cover every script, but only after the first entries have passed. Pacing every put would make a note wait for a slow disk.

**Result.** One run each, on a machine with a load average of 10 to 110, so the durations are rough. The loads are four clients with 12 MB in all, and another bank searches an account number.

| Load | Failed searches, before / after | Slowest search, s | Duration with searches, s | Without, s |
|---|---|---|---|---|
| Single puts of 250 KB for 15 s | 11 of 24 / 0 of 229 | 0.97 / 0.12 | 2,529 / 654 puts | |
| Numbers of up to 4 digits | 1 of 47 / 0 of 92 | 0.95 / 0.18 | 2.6 / 6.3 | 2.6 / 6.8 |
| Numbers of 2 digits | 2 of 44 / 0 of 208 | 0.96 / 0.15 | 3.7 / 15.6 | 3.4 / 13.5 |
| Case notes, 55 MB | 0 / 0 | 0.22 / 0.25 | 16.0 / 10.0 | 5.1 / 5.7 |

**Cost.** Such loads now run at the pace of their indexing, 2.5 to 5 times slower; a later pair of runs took 28 s against 12.5 with searches, and 14 against 2.7 without.
A paced single put has the timeout of a bulk write, 30 s. A tester saw one of 200 KB wait 6.3 s beside a bulk load. If a node's term builder is stuck, each such put waits 15 s, which exceeds the 10 s of a 0.2.0 gateway.

**Corrections after a test.** A hexadecimal digest of 12 KB counted as 17 times its size, although it is one word. Beside searches, 500 of them took 1.0 to 2.1 s against 0.5 to 1.7 s before the fix, and once 10 s against 2.4.
A window now has at most as many groups as words, and they take 0.2 to 1.7 s. The builder's delay was a wrong guess: ending it early gained nothing. A retry also paced its applied entries again, and no longer does.

**Open.** An entry holds whole records, so one record of several MiB of numbers is still indexed in one step of seconds. Applying it in parts would show a search a part of the record.

**Tests.** `tests/node/test_put_backpressure.py`, `test_split_put_of_numbers_is_saved_completely_and_only_once`, and
`test_split_takes_effect_only_before_the_put_and_then_refuses_every_repetition`. `test_largest_record_of_numbers_is_indexed_in_steps_of_bounded_cost` is an expected failure.
