# Corrections and deletes missed another spelling of an id

**Found by** an independent test with realistic exports, and an independent test of the clients. Padding was dropped in
CSV only, `901.0` was two ids, and `delete` normalised nothing. The case `12.000` joined case 12.

**Cause.** Each reader had its own rule.

**Fix.** One module serves all formats and `delete`. A stored id that is exactly as written wins. `901` beside `901.0`
is refused, and `12.000` needs `--decimal-separator`. A whole float names its integer's case. A file of ids in UTF-16 is
refused.

**Options and limits.** Turning the text `901.0` into `901` would merge section numbers, and make the SDK's deletes
miss. The API and SDK stay exact.

**Cost:** a lookup per batch of numeric ids, which can need another shard. **Test:** `tests/loading/test_spellings.py`.

Stripping was later undone [in typed formats](padded-ids-merge-or-miss.md) and [in `delete`](repeated-delete-removes-other-document.md).
