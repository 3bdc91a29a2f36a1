# A large site could not pass its check for revived deletes

**Found by** a tester of limits. With 9M documents per leader and two gateways, on a busy machine, every `policy reopen` got 503 after 31 s. Only `--accept-revived` remained, which skips the protection.

**Cause.** Each gateway's request, and each page of its removals, computed the digest of every live id again, and no attempt kept anything for the next.

**Fix.** A digest starts with a CRC of the record's id. The leader computes only that for all rows, keeps it, and computes the digests of the few rows whose CRC is listed.

| CPU seconds per million ids, one run | Before | First lookup | Each later one |
|---|---:|---:|---:|
| Records of one chunk | 1.23 | 0.25 | 0.03 |
| Records of four chunks | 1.34 | 0.69 | 0.03 |

An attempt that times out has still filled the index, so the next one continues. The tester's run at 9M was not repeated.

**Cost.** 4 bytes of memory per row at a leader that has run such a check, until its next start.

**Test.** `tests/storage/test_digest_index.py`.
