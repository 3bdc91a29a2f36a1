# A row is one record

**Problem.** A split row existed only in `tenbridge load`. Its chunks `ID#N` hashed to different shards, so:

- `put_document(ID, private=True)` and `delete_document(ID)` succeeded, and another bank still found `ID#2`.
- A killed load left 48 of 50 rows mixed, and no order of requests helped (`bugs/row-replacement-not-atomic.md`).
- Chunks shared a namespace with real ids (`INV#2`), and a row without a case borrowed its id as its case. Both needed guesses and 409s.

**Decision.** Chunks get the reserved suffix `#chunk=N`, which routing ignores. One log entry replaces or deletes the record, resolves one flag,
and finds surplus chunks by probing consecutive ids. Reads, pairs, access requests and tombstones route as before.

| Option | Why not |
|---|---|
| A commit record across shards | Every search would read it from another shard |
| Route on `#N` | Moves every stored chunk, and real ids such as `INV#2` |
| Take a record's length from its stored `chunk_count` | Needs a database read per overwrite; a probe is in memory |

## Legacy chunks

A write of `ID` must not succeed while its old marked chunks stay shared. The question is how a write knows that it has any.

| Option | Why not |
|---|---|
| Ask all shards at every write | Every put and delete would wait for any shard's election |
| Cache "no legacy chunks" in the gateway | A restore or an `is_chunk` line through another gateway invalidates it, and a new gateway needs all shards |
| Refuse `is_chunk` lines, so that the set only shrinks | Breaks a documented field, and restores still add some |
| Migrate links once, in the background | Precise, but a second protocol with paging, and writes need a fallback until it ends |
| Trust `chunk_count` of the replaced first chunk | 4c9f90c has none, and a put or delete under c6df0b5 removed it and kept the other chunks |

**Chosen:** the record's own shard decides. It knows which rows the new log tag did not write, and an `is_chunk` line links its parent id first.
The entry that replaces such a row stores a link, which the gateway removes after it has deleted the chunks. So a retry with a new key
still finds them. The linked indexes are stored under the write's key, so a late duplicate deletes no chunk that was saved later.

The record is committed before the chunks are deleted, because a failed `if_revision` must lose nothing. That leaves one non-atomic
step per legacy row. The cost: the first write of each upgraded or restored id needs all shards.

## Large records

The largest record has 8 MiB and up to 16 MiB of vectors, so the log's entry limit rose from 8 to 32 MiB. Several groups' entries could then
exceed one 64 MiB frame, so such a payload is sent as one per message.

I assumed that bounding a put bounds an entry's work. A delete names only ids: one of 15 records with 4,000 chunks each held the event loop for
546 ms, so 256 would have outlasted every lease. An entry that would remove over 4,096 further chunks is now refused, the refusal is stored under its
key, and the gateway sends both halves. One such record takes 37 ms. Deleting large records ahead of the entry was rejected: a put between the two would be deleted too.

A cancellation enumerated a request's entry keys from the body's size. Short chunks break that bound, so these entries check one cancellation key.

## An id that already has the suffix

It would map to another shard. Serving it through fallbacks would touch reads, deletes, pairs, access requests and restores for an improbable id, so the
node refuses to upgrade, before it changes a file. Checked with c6df0b5: the refusal names the id, that release still reads and deletes it, and the upgrade then succeeds.

## Cost

Applying puts of 1,024 new ids, in µs of CPU time per document, two runs each. The machine was busier for the second column.

| Entry | Before the check for large entries | With it |
|---|---|---|
| The earlier log tag | 3.6, 3.1 | 4.9, 5.0 |
| Records, on a new shard | 3.5, 4.1 | 7.9, 7.9 |
| Records, on a shard with earlier rows | 6.7, 6.3 | 14.1, 13.0 |

100,000 documents of 40 words through the SDK, one node with 4 shards, on a machine that other jobs kept at a load of 15 of 32 cores.
Three alternating runs, before the check for large entries was added:

| Site | New ids, s | The same ids again, s |
|---|---|---|
| c6df0b5 | 4.23, 3.44, 4.55 | 5.43, 4.18, 4.63 |
| New | 3.34, 4.17, 3.93 | 3.91, 5.20, 4.53 |
| Upgraded, after both loads of c6df0b5 | 4.99, 5.28, 5.35 | 5.91, 5.36, 5.75 |

The upgraded site started with more rows and was rebuilding its term index, so its times are not comparable. The site spent 110 to 185 µs of CPU time per document.

## A second put overtook the first write's barrier

The promise check found it. A put took a barrier only if it removed a chunk or said `private` itself. While a delete, a shortening put or a private
put waited for a cut-off follower's lease, a second put of that record had nothing left to hide, and was acknowledged in 0.02 to 0.22 s. Another bank then
found the old chunks for up to 1.5 s.

| Option | Result |
|---|---|
| A barrier for every put, or for every put while any barrier of the shard is pending | Not built. A dead node would stall unrelated puts for 2.75 s, and a new leader does not know its predecessor's barriers. |
| Every replica remembers, for one barrier wait, the records that its applied entries hid. A put of such a record takes a barrier. | Chosen. Other puts pay one dictionary lookup per chunk. |

A replica that has just opened or installed a database cannot know those records, so all its puts take a barrier for that long.

## Legacy chunks as implemented

A *legacy chunk* is a separate document `ID#2`, `ID#3` and so on, from an earlier release or a line with `"is_chunk": true`. Use `chunks` instead.

A put or delete of `ID` commits the record, and then deletes each `ID#N` that has `is_chunk`. **After an error, those chunks may stay visible, also to other sites,**
until a later put or delete of `ID` succeeds. If the record may have such chunks, the write needs every shard of the site, and gets 503 while one is down.
The [upgrade notes](../CHANGELOG.md#rows-and-files-of-earlier-builds) say when that applies, and which documents stay, such as the unmarked chunks of 0.1.0.

`POST /v1/document-reads` returns `is_chunk` and `source`, a string of up to 64 characters in which `tenbridge load` notes a record's input.

## Rows and files of earlier builds

Earlier builds stored a split row as [legacy chunks](../docs/reference/api.md#records) in different shards, where they stay until the row is written. A put or delete of `ID` deletes them before it answers,
except those that the same request saves, and those up to a put's `chunk_count`.

That step needs every shard, and runs only:

- at the first write of an id that was stored or deleted before the upgrade or a restore;
- at the first write of an id after a shard that holds an `ID#N` has lost data or imported a backup, which may have revived that chunk;
- at a delete of an absent id, in a shard that holds such data or has lost data;
- at every write of an id for which this release has saved an `ID#N` with `is_chunk`.

While the site is [closed](../docs/how-to/backup.md), a write to a shard with upgraded or restored documents first waits until every shard has listed its legacy chunks. So an update there also needs shard 0.

An earlier release saved `ID` last, so its interrupted load can have left chunks of an id that was never stored. A put through the API keeps those, and so does a later delete.
`tenbridge load` deletes them.

| Stored document | Treatment |
|---|---|
| `ID#N` with `is_chunk` false, as after a put to that id | A record of its own. If `ID` has `source` `"row"` and the same `case_id`, `tenbridge delete ID` names it and exits with 1. |
| `ID#N` with `is_chunk` null, from release 0.1.0 | The API keeps it, because it may be a record of its own. If it has a case and the metadata of `ID`, `tenbridge delete ID` names it and exits with 1. |
| A row with `source` `"row"` | It has no case, although its `metadata.case_id` is `ID` or `row:ID`. No case filter, listing or deletion includes it. |
| A row without a case from before commit c6df0b5 | It has no such marker, so it belongs to the case `ID` until it is loaded again. |
| An id that ends with `#chunk=N` | The node refuses to upgrade, and a restore refuses the backup. Both name the id, and the earlier release still opens that node's data. |

In `except_ids`, `ID` also spares each `ID#N` that has `is_chunk`, but `ID#N` spares only itself.

With `tenbridge load`, an unchanged row keeps its legacy chunks, and so its training pairs.
A changed row becomes a record, and they are deleted before `load` counts it as saved. Without a flag, it is private if any of them was. If
that load is interrupted, old chunks can stay until you repeat it.

Two kinds of document `ID#N` may be either a chunk of a loaded row or a row of their own:

- Release 0.1.0 marked no chunks. This concerns its documents with a case other than their own id.
- A put through the API removes a chunk's marker. This concerns such a document if the row becomes private while it is shared, or if the row
  contains its text and only one of them is private.

Unless the input has that id as a row, it is refused, and `--rejects FILE` lists the documents.

| Option | Effect |
|---|---|
| `--legacy-chunks delete` | They are chunks, and are deleted when their rows are saved |
| `--legacy-chunks keep` | They are rows, and stay. If some are chunks, delete those first. |

A row whose id is that of a legacy chunk is rejected, unless the same command loads the row of that chunk.

`--replace-cases` keeps a text file that an earlier build stored with its name as its case. It also keeps, and reports as rejected, a document that has the case's id as its own and may be a split row without a case.

Release 0.1.0 stored files that differ only in their suffix under one id. A file without a flag is rejected if a private document has its path without the suffix as its id, and belongs to another file of the input. Pass `--default-flag`.

An access request that ended under release 0.1.0 has no `end_reason`.
