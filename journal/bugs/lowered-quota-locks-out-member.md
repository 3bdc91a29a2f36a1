# Lowering a quota refused a compliant member for up to hours

**Found by.** An independent test of privacy, access and audit.

**Symptom.** After 1,280 searches under a quota of 6,000 and an idle minute, a quota of 30 refused 12 of 12 searches.

**Cause.** A bucket drained lazily at the current quota's rate, so usage that was permitted under the old quota became debt under
the new one.

**Fix.** A bucket remembers its quota. A lower quota keeps the used fraction, and a higher one the used count.

**Rejected.** Emptying the bucket at a change would grant a full burst just when the owner tightens the limit.

**Cost.** None.

**Test.** `test_changed_quota_turns_no_permitted_query_into_debt` in `tests/security/test_access_state.py`.
