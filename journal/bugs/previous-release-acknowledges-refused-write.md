# Release 0.2.0 acknowledged the retry of a write that this release had refused

**Found by** a tester of mixed releases. A new gateway refused the deletion of a file's path, or a line with the reserved source `row`. The response was lost, and the client repeated the request at a gateway of 0.2.0.
That answered 200, and nothing was deleted, or the line was not saved.

**Cause.** The refusal had used the request's keys: for a cancellation, or for an entry without that line. Only a leader of this release notices that.

**Fix.** Before these two refusals, the gateway asks every shard with a method that 0.2.0 lacks. If one lacks it, the request gets 503, and its keys stay unused from there on.

**Rejected.** Accepting such lines until the finalisation, which stores records that a case deletion misses. Refusing the whole body with 400, which is untrue if an old gateway has already saved it.

**Cost.** One call per shard before such a refusal. While a node runs 0.2.0, a new gateway answers these requests with 503 instead of 409 or a line error.

**Tests.** The last two of `tests/gateway/test_final_errors.py`.
