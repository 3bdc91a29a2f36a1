# A revoked token received a response that had waited for the audit log

**Found by.** An independent test of the changes to access control and the audit log.

**Symptom.** With a stalled audit disk, a document was returned 12 s after the token's revocation.

**Cause.** The last token check preceded the wait for the durable record, which can take 30 s.

**Fix.** The token is checked again after that wait. A refusal adds a `response_withheld` record.

**Rejected.** Moving the earlier check instead of adding one: the `request` record of a token that ended during the handler
would say 200.

**Cost.** One more token look-up per read other than a search.

**Test.** `test_revocation_during_the_audit_write_withholds_a_read` in `tests/web/test_ended_tokens.py`.
