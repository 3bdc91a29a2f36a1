# Bounding the HTTPS server

## Problem

A client without a token could hold a gigabyte of a gateway's memory in unfinished headers. A stalled search body had
no timeout, a truncated gzip body was acknowledged, and aiohttp logged the line that it could not parse, which was
often a token. The server also ran on 254 lines of own TLS transport, whose purpose, delayed reads, had gone.

## Options

| Option | Result |
|---|---|
| aiohttp's own settings | They limit each header and their number, not their sum. An OIDC token needs one header of 64 KiB, and a browser about 20 headers. |
| `TCPSite` or `create_server(ssl=...)` | The protocol learns of a connection only after its handshake, so silent sockets could be neither counted nor evicted. |
| A timer around each body read | Costs a timer per search, and covers neither headers, responses nor the coordinator's proxy. Not built. |
| **uvloop's TLS on accepted sockets, and one check of all connections per second** | Chosen. A request only increments counters. |

A gateway of a one-site local cluster, one run each, on a machine shared with other work, so the times are indicative:

| Input | Before | After |
|---|---|---|
| 60 connections, each with 120 unfinished headers of 65 kB | 83 to 1,000 MB | 86 to 141 MB |
| 100 stalled batch bodies of 8 MiB | Not isolated | +412 MB at the peak, +128 MB after 3.5 s |
| A batch whose filter holds 2.7 million empty arrays | 1.13 s of CPU | 0.07 s |
| `GET /v1/identity` on 16 connections, three runs | 199 to 205 us of CPU | 206 to 227 us in six runs |

## What failed

- uvloop's TLS passes one large write to the socket's buffer without pausing the writer. So a response above 256 KiB is
  sent in slices, or a client that does not read would look idle.
- Parsing on after a refused header left 2 MB per connection. Discarding that input halved it.
- Closing connections that send no request within 30 s would close those that pools open in advance, as the load
  generator's does. They get the keep-alive timeout, and are evicted first at the connection limit.
- Lowering the parser's own pipelining limit looked unsafe on reading it: its count drifts when a request is taken before
  its body ends. Only the protocol's queue is lowered.

## Left as it is

- A half-closed connection gets no response. The server cannot tell it from a disconnection, after which an unsent
  write must be dropped.
- Search bodies that keep arriving are bounded only per connection. They need a valid token.

## Logs

Filtering only aiohttp's parser errors would have left every other exception that quotes its input, such as a
`KeyError` or the arguments of a failed callback. So the formatter logs only messages that Tenbridge or the operating
system wrote. The cost: an unexpected error shows its type and stack, but not its message.

## The rules as implemented

These rules also apply to coordinators.

| Subject | Rule |
|---|---|
| `Content-Encoding` | `gzip`, `x-gzip` or `deflate`; any other gets 415. A truncated or damaged stream gets 400, and nothing is saved. |
| `Expect: 100-continue` | Answered after the token and `Content-Length` are accepted |
| A search's body during its token check | Read once the check has taken 100 ms, so that its `timeout_ms` applies. Such bodies above 128 KiB share 32 MiB per process; further ones wait for the check. |
| `HEAD` | Works on every `GET` route |
| TLS handshake; a request's headers | 30 s each |
| Request body | 16 KiB must arrive every 30 s; otherwise 408 |
| Response | The client must acknowledge 16 KiB every 30 s |
| Idle connection | Closed after 300 s |
| Half-closed connection | After a TCP FIN, complete requests are answered; the first bytes of the response leave early, and a reset cancels the request. TLS `close_notify` ends the connection, and cancels it too; a read has 1 s to be answered first. |
| Connections | 4,096 per [gateway process](../docs/internals/search.md#gateway-processes). A further one replaces the one that has waited longest for its client, or is closed if none waits. |
| Stalled connections | Once their bodies and responses exceed 128 MiB together, the largest are disconnected within about 2 s |
