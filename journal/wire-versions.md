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

## The formats of 0.2.0

### On disk

[architecture.md](../docs/internals/architecture.md#data-directories) lists a node's files. *Derived* data can be computed
again, so a node discards a derived file that it cannot read.

| Data | Layout | Version marker | With another version | Defined in |
|---|---|---|---|---|
| Shard database | RocksDB; one-byte key prefixes, MessagePack values | Keys `mfeature_level` and `mformat`, now 3. Formats 1 and 2 have a subset of its keys and fields, and become 3 when they are opened, unless they hold an id with the [chunk suffix](../docs/reference/api.md#records). | The node refuses to start | [`document_store.py`](../src/tenbridge/storage/document_store.py) |
| Shard log | Records of CRC-32, size, index, term, previous term and payload. A segment's first record holds the log's base index; an empty one means 0. The term's high bits are the [generation](../docs/internals/replication.md#generations). A term's first entry holds a random id of the leader's process, or nothing in earlier releases. `log.synced` is one such record, and may be absent. | That of the shard's database | The node refuses to start | [`segments.py`](../src/tenbridge/replication/segments.py) |
| Log entry | MessagePack array that starts with the command's tag | The tag | An unknown tag stops the node | [`commands.py`](../src/tenbridge/storage/commands.py) |
| Backbone features | int8, in the shard database under the backbone's id and the row | The id, a digest of the backbone's weights and configuration | Computed again | [`backbone.py`](../src/tenbridge/encoder/backbone.py) |
| Vector column (derived) | float16 rows, and a file with a checksum per row | None | Rows that fail their checksum are refilled | [`column.py`](../src/tenbridge/index/column.py) |
| Index segment (derived) | CRC-32, MessagePack header, aligned arrays | First header field, now 2 | Built again; format 1 is searched meanwhile, more slowly | [`segment.py`](../src/tenbridge/index/segment.py) |
| Term segment (derived) | Keys, word sequences, scored postings and a CRC-32, in the machine's byte order | Suffix `.terms6` | Built again | [`segment.py`](../src/tenbridge/terms/segment.py) |
| Model | safetensors, named by its SHA-256 | Metadata `type` and, for the hashed encoder, `feature_version`. A file without a lexical part [ranks densely](../docs/reference/ranking.md). | The model is refused | [encoders.md](../docs/reference/encoders.md) |
| Manifest, rollout record | MessagePack map with an Ed25519 signature | None; unknown fields are ignored | | [`versions.py`](../src/tenbridge/protocol/versions.py) |
| Registry | MessagePack values in SQLite, or under `tenbridge/` in etcd. The SQLite file has a checksum, which is added if absent. A trigger deletes it at each write, so an earlier release leaves no outdated one. | None; unknown keys and fields are ignored | | [`history.py`](../src/tenbridge/coordinator/history.py) |
| Audit log | Blocks chained by SHA-256, and an optional list of their digests | None | | [`chain.py`](../src/tenbridge/audit/chain.py) |
| Backup | Checksummed frames that hold database entries and weights. A document's key has 9 bytes; a restore ignores the suffix that commit c6df0b5 appended. | Magic `TBK1` | The file is refused | [backup.md](../docs/how-to/backup.md#http-and-sdk) |

### On the wire

| Connection | Version marker | With another version |
|---|---|---|
| Between processes | The newest ALPN protocol that both offer: `tenbridge/4` for feature level 1 | Without a common one, calls fail and searches list the site as `incompatible` |
| HTTP API | Path prefix `/v1` | 404 |
| A node or gateway and its child processes | None; each starts its child from its own installation | |

A frame between processes is a 25-byte little-endian header and a MessagePack body. The header holds the body's
length, the frame's kind, the CRC-32 of the method's name, a call id, the timeout and the sender's clock. A body that needs a feature level above 1
is wrapped in a MessagePack extension with that level as its code.
[`protocol/`](../src/tenbridge/protocol) defines every method and message.
