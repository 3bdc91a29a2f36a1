# Documents of 0.1.0 were taken for chunks on a guess

**Found by** an independent test of the known limits. Reloading `INV` deleted a real `INV#2`. A chunk left in another
case stayed shared without a message. A text file replaced any document without `source`.

**Cause.** 0.1.0 stored a chunk and such a row identically.

**Fix.** It is a chunk only if the row's text continues with it, or if its case is replaced. Such chunks are marked
before anything else is written, so that an interruption keeps the proof. Otherwise the row is tried again at the end of
the input, and then rejected with the document's id.

**Options and limits.** **Still open:** the chunk in another case stays shared until the user deletes it, so the
reproduction still finds it, now with exit code 1. Deleting or hiding it would do the same to a real row, whose record
is identical.

**Cost:** an edited row of 0.1.0 with chunks needs `--replace-cases` or a deletion. Its first reload writes each chunk
twice. **Test:** `tests/loading/test_row_replacement.py`, with an expected failure.
