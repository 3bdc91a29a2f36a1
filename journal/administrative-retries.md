# Applying an administrative change once

**Problem.** A gateway read the policy, computed the next revision and committed it by compare-and-swap. After a
conflict it started again. If its own commit had succeeded unseen and another change followed, the conflict looked
like "not applied": a withdrawn field was released again. The SDK's retry at another gateway did the same without any
conflict. Tokens had the same fault twice: a repeated revocation hit a newer token of that name, and a repeated
creation undid a revocation.

| Option | Verdict |
|---|---|
| Report the conflict instead of starting again | Fixes one gateway's loop, not the SDK's retry, and fails concurrent changes of different fields. Not built. |
| The SDK always sends `if_revision` | The caller cannot tell its own success from another's change, and tokens have no revision. Not built. |
| Log the change itself, under an idempotency key | **Chosen.** It is the mechanism of document writes, and removes the gateway's loop. |

The state machine also stores refusals. Otherwise a delayed duplicate of a request that got 404 or 409 could still
take effect. It checks member names after it has looked up the key, so a repeated unblock of a former member gets its
first answer and not a 400.

A repeated token creation cannot return the secret, which is stored nowhere. Deriving the secret from the request would
make it only as strong as the client's idempotency key, so the repetition gets a 409 that says what to do.

**Training settings.** `train` and `excluded_terms` were read from whichever node trained, so one forgotten node
trained on excluded names. They are now in shard 0. Applying each node's file at every start would undo later policy
changes, so shard 0 keeps a digest per node and imports only settings that differ from it. A round first asks all nodes
for theirs. Requiring every node to answer would stop training whenever one is down; the site abstains only while
some node has *never* reported. The terms stay out of the policy that nodes announce twice a second, and out of audit
logs, which erasure does not reach.
