# A token creation at a gateway with a fast clock deleted valid tokens

**Found by.** An independent check of the promises.

**Symptom.** With one gateway's clock 9 hours ahead, creating any token there permanently removed every token with less than 9
hours left.

**Cause.** Each creation removed all tokens that had expired by its own `created_at`.

**Fix.** A creation removes only expired tokens of its own name and, at the limit of 5,000, the one token that expired first. A
flag in the log entry keeps the replay of older entries unchanged.

**Rejected.** The leader's clock can be as wrong as a gateway's. A grace period only moves the offset at which the loss starts.

**Remainder.** Each gateway judged expiry by its own clock, so a token created on a fast clock or used on a slow one lived
longer by the offset.

**Cost.** Expired tokens stay in the list. The log entry has a new field.

**Test.** `test_creation_on_a_fast_clock_removes_only_the_tokens_that_it_displaces` in `tests/security/test_access_state.py`.

**Second fix.** A gateway reads the clocks of shard 0's nodes with each read of the tokens, and uses the median of those and its
own. Of two middle clocks, the earlier starts a lifetime and the later ends it. One wrong clock of three or four has no effect, and
one of two can only shorten a lifetime. Using one replica's clock was rejected: a fast node would end tokens at every gateway. If most
clocks agree on a wrong time, the site has no evidence of the right one. The cost is one small call per node and second while named
tokens are in use, and one read before a creation. The test is `tests/security/test_token_clocks.py`.
