# Build progress gave every member each bank's exact document count

**Found by** the independent test of model versions.

**Symptom.** `GET /v1/consortium` showed a fraction of 10/1619 for a bank with 1,237 shared and 382 private documents.

**Cause.** Sites sent the coordinator the unrounded ratio of row counts, and a remaining time that was a count over a rate. The
message about a full disk also held the build's exact size.

**Fix.** A site rounds the fraction down to a whole percent, and the time and size to one significant digit, before they leave it.
Its own status keeps the exact progress.

**Rejected.** Rounding at the coordinator: it must not learn the count either.

**Cost.** Coarser estimates. With `reembed_rate_limit`, [a build's duration](build-duration-reveals-size.md) still gives an approximate count.

**Test.** `test_coordinator_learns_only_rounded_progress` in `tests/process/test_rollout_recovery.py`.
