# The last token check ignored a search's deadline

**Found by.** An independent test of the changes to access control and the audit log.

**Symptom.** With shard 0 paused, a search with a named token and `timeout_ms=1000` got its 503 after 2,000 ms.

**Cause.** The gateway's copy of the tokens expired during the search, and the check before the response waited for a whole
read.

**Fix.** That check ends at the search's deadline, or the latest one of a batch, with the code `timeout`. It always gets 100 ms.

**Rejected.** Omitting the check, which would let a long search outlive a revocation. A check without the minimum: a partial
answer is ready at most 50 ms before its deadline, so a healthy read of the tokens could fail it.

**Cost.** Such a refusal can be up to 100 ms late.

**Test.** `test_token_check_ends_at_the_search_deadline` in `tests/web/test_ended_tokens.py`.

**Second fix.** The two checks that precede the decoding of the body did not know `timeout_ms`, and the timeout started only after
the first. It now starts on arrival. A check that has taken 100 ms decodes the timeout from the bytes that aiohttp has already
buffered. Reading the body before authentication was rejected, since anyone could then use the gateway's memory.

**Third fix.** A body that exceeded that buffer had not arrived. A check that has taken 100 ms now reads what the client sends, and the
handler continues from there. Beyond 128 KiB each, such bodies share 32 MiB per process, decompressed bytes included.
Bytes return to that budget 1 s after their request, which also bounds the decoding that clients without a token can cause.

**Result.** With shard 0 paused and `timeout_ms=300`, the 503 came after 0.31 s instead of 1.0 to 2.0 s.

**Undone.** That fix also sent `100 Continue` during a slow check, so it could precede a 401 or 403. The released manual says that it follows
the acceptance of the token, and it does again.

**Open, with no possible fix.** A client that awaits `100 Continue` has sent only headers, and these can be equal for `timeout_ms=100` and
`timeout_ms=900`. If the check takes 500 ms, the first search must be refused before it ends and the second must not. Telling them apart needs
the body, which the server may not request yet. Likewise, a body beyond the budget is unread, and a server without a budget would let
clients without a token use any amount of memory.

**Test.** `test_first_token_check_finds_the_timeout_of_any_body`, `test_handler_gets_the_whole_body_after_a_slow_token_check` and
`test_100_continue_follows_the_acceptance_of_a_slowly_checked_token`.

**Fourth fix.** While the timeout is unknown, the check now ends at the default of 1 s, instead of after 2 s. A search with a longer timeout gets that retryable 503 sooner too.
Refusing after 100 ms would meet every timeout, but fail such clients whenever one replica is slow. The test is `test_search_with_an_unread_body_ends_at_the_default_timeout`,
and the expected failure `test_search_with_an_unread_body_ends_at_a_shorter_timeout`.
