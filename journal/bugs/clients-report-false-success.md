# Clients reported successes that had not happened

## A forked client got another request's response

**Cause.** The child inherited the parent's open TLS connection, and whichever process read first got the response. Locks that another thread held at the fork stayed held.

**Options.**

- Resetting clients in `os.register_at_fork` needs a registry of all clients, and misses servers that fork in C without running the hooks.
- Raising an error in the child is safe, but pre-fork servers and task queues create their clients before they fork.
- Chosen: `ProcessLocal` keys the connection pools, the version lock and the hedging state by process id. It costs a `getpid` per use.

The child never closes or drops the parent's objects: finalizing an event loop would unregister the parent's descriptors from their shared epoll instance.
It keeps the parent's newest model version. Idempotency keys come from the kernel, and needed no change.

## A proxy's response counted as the gateway's

**Cause.** `delete_document` and `cancel_write` accepted any 2xx. Any JSON with `"code": "not_found"` became `NotFoundError`, as did the gateway's own 404 for a wrong path.
A batch response with too few results lost searches silently. A 307 was followed with the token, although coordinators forward requests and no server redirects.

**Options.**

- A response header that marks the server. `X-Request-Id` is also set by common proxies. A new header fails behind a proxy that drops unknown headers, and passes one that replaces only the body.
- Chosen: the body is the acknowledgement. It must have the route's type, and the request's id or count. An error must have all five members of a problem.
  The cancellation's `{}` became `{"cancelled_key"}`. Decoding is part of the attempt, so a proxy's page causes a failover and cannot win a hedge.

This detects misconfiguration. A proxy that forges a whole acknowledgement is trusted, as it holds the token anyway.

## An excerpt showed a part of a number

`48,000 EUR` is a substring of `148,000 EUR`. Checking in the gateway alone would keep an approval after an edit had put digits before its number, so the shard checks.
The decision carries `keeps_numbers`, because replicas must replay older entries with their old effects. A marker in place of digits stays valid, since masking an account is a normal use.
Skipping matches inside numbers is quadratic on a text of digits, so a fixed budget ends the check with a refusal.

## A metadata number was rounded

Keeping the literal would need a decimal type in every reader, in the filters, which compare doubles, and in the SDK's results. The gateway refuses a literal whose value differs from
that of its double's shortest literal, and stores a whole number as an integer. Accepting 17-digit spellings such as `0.10000000000000001` was rejected: the same rule would accept
`999999999999999.12`, which is returned as `999999999999999.1`.
