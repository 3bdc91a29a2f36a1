# A screened refusal trusted a revoked token, and could precede its audit record

**Found by** the developer of the [screen](../gateway-overload.md#limits).

**Cause.** The screen kept accepted tokens for 10 s. And it kept responses in order by sending a waiting refusal as soon as further input arrived.

**Fix.** It asks the authenticator whether the token is still valid, without waiting, and otherwise leaves the request to the handler. Further input is held until the refusal has left.
A shorter cache was rejected: its time would add to the 3 s of the gateway's copy of the tokens.

**Cost.** One SHA-256 of a named token per refusal.

**Tests.** `test_token_that_has_ended_is_left_to_the_handler`, `test_named_token_is_screened_only_while_the_handler_would_accept_it` and
`test_further_input_does_not_release_a_refusal_before_its_record` in `tests/web/test_screening.py`.
