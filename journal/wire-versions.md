# Wire versions

**Problem.** Every change of the protocol stopped all banks at the same moment, which independent banks cannot arrange. A process accepted exactly one ALPN
protocol. A peer of another release looked unreachable, and an unknown method looked like a refusal by the bank's policy.

| Option | Verdict |
|---|---|
| A version in each frame | Costs bytes per call, and the header could never change. Not built. |
| A hello message after the handshake | One more round trip per connection. Not built. |
| **A list of ALPN protocols** | Chosen. The handshake already carries it, and the server selects its newest that the client offers. |

A changed message gets a new method name, because queued and forwarded bodies are opaque, so a connection cannot select their codec. The caller chooses the method
by `Peer.get_wire_version`, which is the oldest version until the handshake has ended. An older process answers an unknown method with `unsupported_method`.
A search then lists that bank as `incompatible`, as it does without a common version, and is never sent with an option dropped.

`test_mixed_releases.py` restarts one bank with versions 99 and 4, and another with 99 alone. The first searches all banks, and the old bank misses only the second.
Both are the same build with another list, so this shows the negotiation and no conversion of messages.

**Not built.** Feature levels for log commands and stored formats, `upgrade finalize`, and a schema snapshot that fails on an ungated change. Until then, a release that
adds a log command still needs all nodes of one site upgraded before its first use.
