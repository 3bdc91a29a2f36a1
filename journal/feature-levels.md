# Feature levels

**Problem.** Every upgrade stopped all banks at once. [Wire versions](wire-versions.md) let two releases connect, but nothing kept a new log command from an old replica,
or a new field from being dropped. This release is the *older* one of the first rolling upgrade, so what matters is how it treats things that it has never seen.

## How an older process notices a new field

An inventory found 72 structs in requests and log commands that ignore unknown fields, among them `SiteRequest`, `ShardRequest`, `PutRequest` and `SitePolicy`.

| Option | Verdict |
|---|---|
| `forbid_unknown_fields` everywhere | Not built. Several of those structs are also stored data, or responses that an older SDK must tolerate, and the refusal looks like a malformed request. |
| A frozen codec and a new method name for each changed message (the original design) | Not built. One new search option would copy five structs and four methods, and the gateway would choose a method per site: members outside a site filter get a plain probe. |
| The sender checks the connection's wire version | Not built. It is unknown before the handshake, and says nothing about the leader behind a forwarding node. |
| A marker byte before the body | Dropped on paper: a forwarded reply travels as `Raw`, which must be valid MessagePack. |
| **The body is wrapped in an extension whose code is the level that it needs** | Chosen. It is per message, survives queues and forwarding, and covers replies. An older process looks for it only after decoding has failed. |

So a search with a new option is *sent* to an old bank, which refuses it unread, and is listed as `incompatible`. A search without that option has the old bytes.

**Wrong guess:** that `omit_defaults` trims the trailing fields of an `array_like` struct. In msgspec 0.21 it does not, and the first unit test showed it. Every search
of the next release would have been refused by the strict `SearchOptions`. The encoder now removes unused gated fields itself.

| Microseconds per call, best of 15 x 20,000, on a busy machine | Encode a site request | Encode its reply | Decode the request |
|---|---|---|---|
| Level 1, which uses msgspec's encoder directly | 0.65 | 0.41 | 1.16; msgspec alone 1.16 |
| A level-2 build with a gated search option, two passes | 11.5 | 2.3 | 0.90; msgspec alone 0.91 |
| The same, one pass | 7.8 | 1.3 | 1.31; msgspec alone 1.18 |

This release pays nothing measurable. The first release that gates a search option pays about 7 µs for each distinct request body, of which a gateway encodes one per batch and two
per distant site. It should convert the batch once per fan-out.

## Who may raise which level

- A site's level is a log entry in each shard, so a replica meets it before any command that needs it. An older replica stops there, also if the entry arrives in a snapshot or waits in its log.
- Each process also keeps the level in a file, which it reads before anything else in its directory. Gateways and nodes exchange it every 2 s, and leaders raise their shards to it.
  That one loop completes an interrupted finalisation, repairs a shard that lost the entry, and stops an older process that returns with an old or empty disk.
- The design raised the consortium's level once every site *reports support*. A bank could downgrade between its report and that step. It now needs every site to have
  *finalised*, which cannot be undone, so that race does not exist.
- Within a site that race remains: a node is downgraded after its report, or a gateway is down during the finalisation. That process stops with a clear message, like a crashed one.
  No model check was made.
- The design closed connections of the older wire version after finalisation. Not built: that process would never learn why.

## The snapshot

One file per level holds the lines that this level declares. A new file of the *whole* schema per level would need rules for which differences are compatible. With declarations,
any undeclared change shows up as a difference in a released file, whatever `SUPPORTED_LEVEL` is. The price is that a released struct cannot be renamed.

The snapshot sees types, not meaning. Six example lines cover term hashes, filter keys and the mapping of ids to shards. It misses a changed effect of a command, the layouts inside
`bytes` fields such as hit blocks, and database keys that no struct describes. The two-release test and the stored archives cover some of those.

## Runs

`tests/support/next_release.py` copies the package, and adds a search field, a method and a log command. The runs had 3 sites, 2 shards, 3 coordinators and, unless stated, 1,000 documents per site, on a shared machine.

| `python -m tests.faults` | Result |
|---|---|
| `upgrade --duration 1` | 31 upgrades and 13 downgrades of processes in 169 s, through 23 rounds and 31 cutovers. None of 18,403 searches failed or was partial, apart from 549 refused connections at the gateway that was restarting; this client does not fail over. |
| `run --upgrades --seed 1 --duration 240` | No violation in 51 faults, with partitions, and old and empty disks. Two finalisations of the consortium were interrupted. |
| `run --upgrades --seed 2 --duration 300 --gateway-processes 2 --nodes-per-site 3 --spares 2` | **131 violations of `ranking`,** and no other. Two voters of shard 0 were upgraded while the third was cut off for 40 s. They awaited it, as they must, so the gateways could not read `send_terms`, and ranked densely. The checker took a restarted node for recovered once its own fault had ended. It now counts a node as lost while the status shows it awaiting a lost peer, and accepts the same history. |
| `run --upgrades --slow-disks --seed 3 --documents 2000 --writers 2 --duration 240 --nodes-per-site 3` | No violation in 40 faults and 32 cutovers |
| `upgrade --seed 4 --duration 1 --gateway-processes 2` | **One violation of `upgrades`** in 12,256 searches. After the upgrade had ended, the recovery stage polled with the `min_version` of a running build, and got `version_not_ready`, as it must. The checker now exempts that poll with that error, and accepts the same history. |

| Milliseconds | 1 shard on 3 nodes | 24 shards on 9 nodes |
|---|---|---|
| `upgrade status`: SDK; HTTP with a new connection (medians of 7); CLI (of 3) | 6; 20; 796 | 7; 22; 852 |
| Finalising the site; the consortium (one run) | 20; 31 | 28; 27 |

## Code for old programs

Every log command that this release no longer writes was written by 315b27b, 4c9f90c or c6df0b5, so all of them stay, as do `former_id`, `splits_by_query`, `data_loss_id`, `majority_confirms`
and the tombstone conversion: they read stored data or configuration files. A search for methods that are served but never called, and for fields that are never set or read,
left two things to delete: `exchange_policy_copy`, which only old gateways called, and a variant of command 43 that only unreleased commits wrote.
