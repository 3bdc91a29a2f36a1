# A case deletion continued after its cancellation

**Found by** the independent promise check.

**Symptom.** `/v1/cancellations` answered 200 during the deletion of a case of 10,000 documents. Documents that were read after
that answer were then deleted.

**Cause.** The leader checked the request's key only before it selected the rows. It then committed them in slices under random
keys, and the cancellation used up only the request's key.

**Fix.** Each slice, and each mark for a later restore, names the request's key, and the state machine skips it once that key is
applied. A check at the leader would not do, because up to eight slices are in flight. A skipped slice yields None, so the
node's reply leaves it out of the count.

**Cost.** One key lookup for each slice.

**Test.** `tests/storage/test_cancelled_case_deletion.py`.
