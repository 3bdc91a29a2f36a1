# A token creation at a gateway with a fast clock deleted valid tokens

**Found by.** An independent check of the promises.

**Symptom.** With one gateway's clock 9 hours ahead, creating any token there permanently removed every token with less than 9
hours left.

**Cause.** Each creation removed all tokens that had expired by its own `created_at`.

**Fix.** A creation removes only expired tokens of its own name and, at the limit of 5,000, the one token that expired first. A
flag in the log entry keeps the replay of older entries unchanged.

**Rejected.** The leader's clock can be as wrong as a gateway's. A grace period only moves the offset at which the loss starts.

**Still open.** Expiry is a time of day, so each gateway judges it by its own clock, and a token created on a fast clock lives
longer by the offset.

**Cost.** Expired tokens stay in the list. The log entry has a new field.

**Test.** `test_creation_on_a_fast_clock_removes_only_the_tokens_that_it_displaces` in `tests/security/test_access_state.py`.

**Expected failure.** `test_token_from_a_gateway_with_a_fast_clock_expires_after_its_lifetime` in
`tests/known_issues/test_access.py`. No fix was tried for that case.
