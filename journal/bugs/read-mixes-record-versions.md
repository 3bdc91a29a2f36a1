# One read returned chunks of two versions of a record

**Found by** a tester. Of 186 reads of a 2 MB record that was being overwritten, 34 mixed two versions and 11 were partial.

**Cause.** A node ended its reply at 1 MiB, inside a record, and the SDK cut its requests at 2,000 ids or after a 413. The rest came from a later state.

**Fix.** A node ends a reply only between records. If a record still spans responses, the SDK reads it again between two reads of its first chunk's revision, up to ten times, and then raises.

**Rejected.** Requiring consecutive revisions fails for restored records, whose rows may be interleaved.

**Cost.** A shard's reply can have 9 MiB. A record of over 2,000 chunks is read twice.

**Tests.** `tests/client/test_record_reads.py`, and `test_response_ends_only_between_records` in `tests/records/test_records.py`.
