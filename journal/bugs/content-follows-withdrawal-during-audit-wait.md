# Content left its owner after a withdrawal

**Found by** a reading of the code, and reproduced on a cluster.

**Symptom.** While the audit disk of the owner's node stalled, a read of approved content waited. A withdrawal, a delete, a private
flag or a block was acknowledged meanwhile. In all four cases the text was sent when the disk resumed.

**Cause.** The node read the request and the policy before it waited for its record, and not afterwards.

**Fix.** It reads both again, answers with the new state, and records `access_content_withheld`.

**Cost.** Two more calls within the site per read of content.

**Test.** `test_no_content_follows_a_change_during_the_owners_audit_write` in `tests/audit/test_durable_records.py`.
