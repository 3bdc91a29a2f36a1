# Damage that the storage libraries do not report

## An only replica's MANIFEST

RocksDB takes a cut `MANIFEST` for an interrupted write: it opens the earlier state and deletes the newer table files.
The log should have revealed the gap, but it derived its base from its first entry, and after an erasure it has none.
A site was healthy with 100 of 200 documents.

| Option | Judgement |
|---|---|
| A separate file with the flushed index | One more fsync per checkpoint, and one more file to keep consistent in a restore |
| The base index in each segment's first record (chosen) | Atomic with the segment. An older segment has an empty payload there, which reads as 0. |
| Run RocksDB's repair | Not built: it also adopts obsolete table files, which can bring deleted documents back |

Refusing after the database is open would come too late, because the newer table files are gone by then. So the node
first reads the position read-only. The test puts the `MANIFEST` back after the refusal and finds all 200 documents.

## An only replica's vectors

After losing the tail of its log, such a replica assigns the same rows to other documents. It erased the old vectors at
each put, but only in open indexes, and the manual said to delete `indexes/` before a rollback. Removing the retired
index at start is not enough: an index that is active at the start can be retired before the rows are assigned again.
So a start also truncates the open columns to the database's rows, which replaces the work at each put. A log that was
cut at a record boundary looks intact, so this happens at every start.

## The SQLite registry

In an earlier check, 2,050 of 4,000 single-bit flips returned other data without an error.

| Option | Judgement |
|---|---|
| `PRAGMA integrity_check` | Checks the structure, not the values |
| A checksum per row | Misses a row that a damaged page or index hides |
| One XOR of all entries' hashes (chosen) | Updated in constant time, verified by the read at each takeover, and the table of entries is unchanged |

Damage also shows as other result codes than `SQLITE_CORRUPT`: one flipped header bit makes the file read-only. So the
code lists the errors that come from the environment, and sets the file aside for all others.

A file that was damaged before it had a checksum passes, and etcd has no such file to set aside. So the leader also
ignores an entry that it cannot decode, or a manifest with a wrong signature, and the takeover restores it from the sites.

etcd is read in pages at one revision. That read held the lock that renewals need. With pages it can last longer than the
3.5 s after which a standby takes over, so it now runs outside the lock and confirms the fence afterwards.
