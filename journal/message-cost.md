# The event-loop time of one message

This continues [transport-cost.md](transport-cost.md). The old code is that of c35c0dfc.

## Problem

[At 400M documents](the-400m-proof.md), a gateway's loop sent 63 and received 40 messages per batch, each on another connection, and messages saturated the nodes' loops.
We hoped that a native transport would remove 40% of a loop's time. **It removes about a tenth of a message's time, and 3 to 6% of a loop's.** The rest falls only with the number of messages and wake-ups.

## Method

`python -m benchmarks.message_cost --tunnel` has 64 connections, requests of 2.2 kB and replies of 0.6 kB, and passes every packet through a process on a tun device.
All figures are from four cores of a busy 32-core Xeon VM with CPython 3.13, where equal runs differ by 10 to 20%.

For smaller differences, one process held both builds and alternated between them every 64 messages, with real TLS sessions and no sockets.
*Hot* is back to back. *Cold* is after a sleep of 0.6 ms and a read of 3 MB. The division of an exchange's time is from `perf`.

## Roofline

A served request needs one `epoll` wake-up, one read, one write, and one AEAD record in each direction. The floor for user space was a single function that decrypts, decodes, encodes and encrypts, without any check.

| Old code, µs per exchange | Served, 1,000/s | In a fan-out |
|---|---|---|
| `write` | 27 | 6 |
| `epoll` and `read` | 13 | 11 |
| OpenSSL | 18 | 6 |
| uvloop, msgspec and libc | 19 | 6 |
| The interpreter, with the benchmark's handler | 41 | 14 |
| Total | 121 | 44 |

| User space, µs | Hot | After reading 3 MB | Cold | Floor, cold |
|---|---|---|---|---|
| Serve a request | 8 | 16 | 51 | 32 |
| Read a reply | 3.5 | 8 | 29 | 22 |

**The same code takes six to eight times as long after a sleep.** So the cost follows the amount of code that a wake-up touches, and a loop's busy share at light load understates its capacity:
an exchange without other work took 113 µs at 100/s, 76 at 1,000/s and 35 at 10,000/s. In a saturated real node, TLS and socket calls were 6% of the loop's time.

## Changes

**Gating.** Since feature level 2, `encode_message` visited every element of a list in Python. It now remembers the types that hold nothing gated.

| Hot, µs | Old | New | msgspec alone |
|---|---|---|---|
| A site's reply | 0.7 | 0.2 | 0.2 |
| A backup's cancellation | 1.3 | 0.3 | 0.06 |
| Eight replication messages | 3.0 | 0.6 | 0.2 |
| 20 rows; their documents | 25; 6.3 | 7.4; 1.2 | 0.4; 0.5 |
| 10,000 ids | 2,200 | 180 | 50 |

**Native framing.** `_native/framing` runs the read loop, the parser, the queue and the flush, which were over half of a message's bytecode. It calls the public methods of `ssl` and of the transport, so uvloop still
owns the sockets, partial writes and back-pressure. Authorisation and dispatch stay in Python.

| Serve / read a reply / send, µs | Hot | Cold |
|---|---|---|
| Old | 8.0 / 3.5 / 3.0 | 51 / 29 / 10.5 |
| Gating, and the private object of the next table | 7.3 / 3.5 / 3.1 | 49 / 29 / 10.4 |
| Also native framing | 6.1 / 2.5 / 2.7 | 45 / 25 / 9.5 |
| Also `__slots__` in the connections, in other runs | 0.4 / 0.15 / 0.15 less | 2 / 0 / 0.5 less |

The final code against the old, in three such runs: 61, 56 and 53 µs instead of 73, 63 and 67 to serve a cold request, and 35, 32 and 30 instead of 42, 36 and 37 to read its reply.

| Four alternated runs | Old | New | New, with a send thread |
|---|---|---|---|
| Serve 750/s: loop, µs | 104, 105, 110, 101 | 97, 100, 101, 99 | 93, 84, 96, 99; process 116 to 139 |
| Its p50, ms | 0.28 to 0.31 | 0.27 to 0.31 | 0.33 to 0.38 |
| Serve 8,000/s: loop, µs | 46, 45, 47, 43 | 35, 42, 41, 38 | 43, 44, 37, 34; process 51 to 61 |
| Fan-out, 25 batches/s: loop, µs | 44, 57, 42, 50 | 42, 46, 39, 37 | 40, 33, 34, 32; process 36 to 45 |
| `node_load`, 2,000/s: loop per exchange, µs | 399, 407, 397, 405 | 404, 406, 373, 382 | |
| `gateway_load`, 100/s: CPU per query, ms | 3.24, 3.68, 3.73, 3.05 | 3.30, 3.19, 2.83, 3.56 | |

The last two rows differ only in this work's files, and their gains are within the noise. Large frames also gain: echoing 16 MB took the caller 60 to 64 ms instead of 70 to 84, with CPython 3.11.

The price is 500 lines of C below replication, and a second loop over TLS records, since HTTP keeps the one in `TlsSession`. The tests run under both sanitizers. Echo calls of up to 2 MB with random resets, pauses and
cancellations gave no wrong reply and left no open call, against 0.2.0 in both directions and under the sanitizers.

## What failed

| Idea | Result |
|---|---|
| [Send in a native thread](../benchmarks/alternatives/send_thread/__main__.py) | We expected the largest gain. But a single `write` is dear because it wakes the tunnel, and waking the thread costs about as much. In a fan-out the tunnel stays awake, so only 6 µs per message move. That is about 0.4 ms per batch, for one more serial wake-up in every search. |
| `TCP_QUICKACK=0` after each send | 2.62 to 2.75 packets per exchange instead of 2.86 to 2.98, and no gain in the loop. The delayed acknowledgement's timer would wake an idle machine instead. |
| The private object behind `SSLObject.read` and `write` | 1 to 5 µs per cold exchange. It hid the traffic from the test of the trust boundary, and was removed. |
| Heaps in huge pages, as the local launcher has them | A gateway needed 3.81 ms per query against 3.90, means of four runs, which is noise. Generated units stay as they are. |
| Keep the cores from idling, with spinners at idle priority | 84 and 92 µs against 101 to 139 in the old code's other runs. It would occupy every core. |

Not tried: another cipher suite, which `ssl` cannot select for TLS 1.3, while the AES kernels were about 1% of an exchange; and kernel TLS, which does not work on memory buffers.

## What remains

A real node's loop at 2,000 exchanges/s is 27% kernel, 7% OpenSSL, 5% uvloop, 3% msgspec, 0.5% framing and 53% interpreter. In a cold loop:

| Step | µs |
|---|---|
| Dispatch in Python, above the floor | About 10 per request |
| The extension around a message of level 2, such as a copied audit block | 6 to encode, 9 to decode |
| `call_later` and `cancel` | 9 |
| `call_soon`, with its further turn | 6 |
