# Overload of a gateway's event loop

## Problem

At five times capacity, answers came after up to 4.9 s. And in fault runs, bursts with `timeout_ms=300` were answered up to 60 ms late.

## Cause

Both are long turns of the event loop. One turn read every waiting request and started every handler, so it lasted hundreds of milliseconds. No timer fires
during a turn, a search needs about eight, and its timeout began only in its handler. Admission did refuse searches, but a refusal cost a third of a search, so the
turns stayed long.

The late burst was reproduced with three sites, one of them paused, and the fault check's 832 searches. With idle cores no answer was late. With six competing
processes on the four cores, one burst in ten had 23 of 26 late; the slowest had left the gateway after 261 ms. So the burst's own work had reached its deadline.

## Changes

All figures are from a shared machine, one run each unless stated.

| Change | Effect |
|---|---|
| 16 searches start per turn, users take turns, the timeout counts from the read, and refusals are sent from the parser | The next table |
| A lagging gateway gives up early on sites that it does not need; a search that congestion has delayed by half of its timeout gets 429; a batch request uses up several turns | With the first row, in ten bursts beside eight competing processes: 104 of 261 answers late before, 13 of 80 after. The others are now refused. |
| Four handshakes start per turn, once their first message has arrived | During 600 new connections, another client's slowest search took 881 to 1,685 ms with c6df0b5, and 144 to 156 now (three runs) |

One process with 40 stub sites. Cells are correct answers per second, their p99 in ms, and the responses beyond the timeout.

| Offered per second | Before | After |
|---|---|---|
| 1,000 | 877, 2,491, 2,666 | 788, 560, 0 |
| 1,500 | 1,182, 5,049, 6,052 | 697, 678, 0 |
| 5,000 | 93, 5,645, 19,990 | 316, 1,119, 99 |

[Later savings](flat-fan-out.md) raised the goodput, and that entry has the final runs. With real nodes as the bottleneck (two sites, 300,000 documents, six nodes on one core):

| Searches | Offered per second | Answered per second | p99 of answers / refusals, ms | Late |
|---|---|---|---|---|
| k=1,000 | 40; 80; 300 | 31; 32; 32 | 754 / 43; 705 / 40; 728 / 55 | 0 |
| Phrases | 100; 400 | 97; 145 | 200 / none; 494 / 14 | 0 |
| Short, where the gateway and the client were saturated too | 900; 3,000; 3,000 | 869; 403; 519 | 858 / 73; 1,252 / 874; 1,470 / 1,078 | 0; 9%; 13% |

The last row predates the handshake limit and the later savings.

On an idle machine, one process with 40 stub sites served all of 1,000 queries/s with both commits. At 5,000, c6df0b5 answered 726 a second with a median of 4.7 s,
and nearly every request was late or unanswered. The new code answered 576 and 454 with a p99 of 613 and 581 ms, refused the rest with a p99 of 221 and 204 ms, and was never late.

## The deadline check

**Proved:** the late burst needs both the burst's own work and a shortage of CPU, and its time passes in the gateway's turns, not at the sites.
**Not proved:** that the check now passes on starved cores. Seed 26 with three gateway processes passed on 4132a8cc (2 of 111 late; before, 19 of 95), and 150 s of seed 34 with one process on 5ff6bcfe (0 of 56, at a load average below 20). But at load averages of 50 to 80 on
32 cores, with each cluster confined to four, the check failed on 74393255 (59 of 261), 871efddb (62 of 97) and cb2c5159 (one search), each time in one burst. In the second, a burst that needs
under a second of CPU took 5 s, and the recording client stalled too. The last change, which expects a burst's lag to return at its deadline, was tried only at a load of 70 (24 of 113 late), so its gain is unknown.

## What failed

- A limit of four accepts per turn. A client connects first and sends its hello later, so handshakes still piled up: the other client waited 1 s.
- The first version passed the fault check with three gateway processes, but failed it on starved cores with 73 of 120. All were searches whose timeout passed
  in the gateway before the fan-out, and which got 503 `timeout`. They are overload, and now get 429 earlier.

## Limits

- **80% of the goodput at five times a gateway's own capacity needs a refusal that costs 5% of a search.** It costs 12%: about 130 us, of which
  reading, parsing and writing the TLS connection are over half. Delaying refusals would protect the goodput only from clients with few connections.
- A handshake took 2.3 ms, because that machine's OpenSSL configuration prefers P-384; X25519 takes 0.4. Python can only set a single group, which would
  override an operator's policy and exclude post-quantum ones, so the gateway sets none. The wait for a handshake is not part of `timeout_ms`.
- A process that gets no CPU for tens of milliseconds at a deadline still answers late.
- A screened refusal trusts a token that the handler accepted up to 10 s earlier, so a revoked token can get 429 instead of 401 for that long.
  A client that pipelines its next request gets the refusal before the audit record is durable.

## Cheaper refusals, and handshakes in threads

The first two limits above shared a cause: the event loop's TLS transport and aiohttp's parser ran before any of our code. `web/tls_transport.py` now runs TLS on memory buffers. It computes handshakes in two threads, since OpenSSL releases the GIL.
The screen matches a request's bytes with one strict regular expression, and leaves any doubtful header to the parser. The response's bytes are cached, apart from the request id.

One process with 40 stub sites serves about 1,200 queries/s.

| Code | Machine | Offered per second | Answered per second | p99 of answers; of refusals, ms | Late |
|---|---|---|---|---|---|
| Before | Shared, one run | 4,500 | 248 | 922; 405 | 2 |
| With those changes | Shared, one run | 4,500 | 590 | 539; 179 | 0 |
| Also no backups in a standing queue (d203ce6d) | Idle | 5,000 | 676, 1,016, 771 | 516 to 646; 130 to 253 | 0 |
| Also [no garbage per request](search-tail.md) (f607da68) | Idle | 5,000 | 1,112, 1,121, 1,228 | 364 to 415; 80 to 90 | 0 |
| The same | Shared | **6,000** | 1,003, 1,180, 1,114 | 368 to 430; 65 to 120 | 0 |

So five times the capacity keeps 83% to 98% of it. Larger batches pay for a part of the refusals. A refusal still waits about three turns of the event loop, for its audit record.

During 600 new connections with a search each, on the shared machine, three runs:

| Code | The burst took, s | Another client's median, ms | Its slowest search, ms |
|---|---|---|---|
| eb1f7d0e | 3.5, 3.9, 3.1 | 97, 108, 83 | 169, 146, 125 |
| New | 1.8, 1.6, 1.8 | 7, 51, 8 | 191, 162, 198 |

The slowest search did not improve, and we did not find out why. A connection cannot be refused before its handshake, so the burst itself still exceeds `timeout_ms`.
