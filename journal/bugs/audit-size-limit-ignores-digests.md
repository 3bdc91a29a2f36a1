# `audit.max_total_bytes` ignored the `.digests` files

**Found by** an independent tester, as a lead.

**Symptom.** A directory of small blocks stayed above the limit. A block of one record has about 116 bytes, and its digest adds 32.

**Cause.** Retention added up only the `.audit` files.

**Fix.** It counts every file that it would delete: `.audit`, `.digests` and `.truncated`.

**Cost.** Archived files are deleted earlier under the same limit.

**Test.** `test_size_limit_counts_the_digests` in `tests/audit/test_retention.py`.
