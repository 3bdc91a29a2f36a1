# The API acknowledged a write that left chunks of release 0.1.0 shared

**Found by** an independent trial of the loader, and recorded as an expected failure.

**Cause.** That release stored a chunk `ID#2` like a row of its own, so no program can delete it safely. `load` and `delete` named such documents, but the API answered 200.

**Fix.** After deleting the marked chunks, the gateway looks for the documents that `load` would refuse. If one remains, it answers 409 with their ids, and keeps the link, so that a repetition fails too.
Deleting or saving that document ends the doubt. The two commands decide by themselves, and send the header that keeps such documents.

| Option | Why not |
|---|---|
| Refuse before the write | Every put would need all shards, and a refused delete or private flag leaves more shared |
| Delete or hide such documents | It would do the same to a real row `INV#2` |

**Cost.** One more call to each shard for a write of a linked id. This 409 follows an applied write, and says so. A program that updates a real row `INV` must save `INV#2` once.

**Test.** `test_api_acknowledges_no_write_that_leaves_an_unmarked_chunk` in `tests/formats/test_legacy_rows.py`.
