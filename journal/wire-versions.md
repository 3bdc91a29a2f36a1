# Wire versions

**Problem.** Every change of the protocol stopped all banks at the same moment, which independent banks cannot arrange. A process accepted exactly one ALPN
protocol. A peer of another release looked unreachable, and an unknown method looked like a refusal by the bank's policy.

| Option | Verdict |
|---|---|
| A version in each frame | Costs bytes per call, and the header could never change. Not built. |
| A hello message after the handshake | One more round trip per connection. Not built. |
| **A list of ALPN protocols** | Chosen. The handshake already carries it, and the server selects its newest that the client offers. |

The first version selected a method by the connection's wire version. [Feature levels](feature-levels.md) replaced that, because a queued or forwarded body can reach
another release than the connection's. The handshake now only separates releases that are two levels apart, which a search lists as `incompatible`.

`test_mixed_releases.py` restarts one bank with versions 99 and 4, and another with 99 alone. The first searches all banks, and the old bank misses only the second.
