# A revoked token completed a request that was already open

**Found by.** An independent test of privacy, access and audit.

**Symptom.** A client sent its headers, was revoked, and sent the body 15 s later. The loader's document was saved, the analyst
read a document stored after the revocation, and the admin created a new admin token.

**Cause.** The token was checked once, before the body was read. The body limits let a client stretch that gap to hours.

**Fix.** `confirm_authorization` repeats the authentication, for every kind of token: at the end of `read_body`, after a write's
wait for memory, after the wait for an audit record, before the response of any read, and before a new token's secret is returned.

**Rejected.** A timer per request that cancels the handler: it would answer 401 for a write that is half applied. For the same
reason, a write that passed its last check runs to its end and gets its true outcome. Its whole content was received while the
token was valid.

**Cost.** Up to four more token look-ups per request; not measured. If shard 0 becomes unreachable during a read with a named
token, that read can now get the 503 that the next one would get.

**Test.** `tests/web/test_ended_tokens.py`.
