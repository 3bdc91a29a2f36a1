# The cost of one exchange

## Problem

A query asks 40 sites, so on one machine the exchanges cost more than the scans. The planning figure of 108 us
per TLS exchange came from two saturated processes. Ours are 160 processes that wake for nearly every message.

## Options

One client and 60 server processes; 1,600-byte requests to all every 5 ms, 1,000-byte replies; CPU microseconds
per exchange, two runs each, on a shared 32-core virtual machine.

| Layer | Client | Server |
|---|---|---|
| No TLS | 37, 33 | 82, 78 |
| uvloop's TLS transport (first version) | 74, 74 | 169, 164 |
| `SSLSocket` with `add_reader` | 48, 46 | 119, 99 |
| **Memory BIOs on a plain uvloop transport** | 53, 47 | 124, 116 |
| Memory BIOs with `add_reader` | 45, 50 | 107, 116 |

The last three tie within the noise. We chose memory BIOs on a plain transport, because uvloop then still does
the write buffering and flow control. The gain by itself is about 70 us of 240 per exchange. Most of what remains
is the wake-up, which plain TCP pays too.
