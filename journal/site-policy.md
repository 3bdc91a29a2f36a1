# Making a policy change immediate, and revoking tokens

## Problem

Once a block is acknowledged, no node may answer the blocked member. The policy is in shard 0's log, but in a site
with more than three nodes some do not host shard 0, and any node can be paused or restart with an empty disk.

## Options

| Option | Cost | Outcome |
|---|---|---|
| Announce the policy; each node checks its own copy | None | Built. Wrong: a node without shard 0, restarted with an empty disk, answered 1 of the first 5 searches of a blocked member. |
| A second lease, on the policy, for every node | Polling by every node; a change waits for any silent node; the frozen-clock rule is needed again | Not built |
| The search names the revision that admitted it, and each scanning node must hold the same | One integer comparison per scan request | Chosen |

Every search scans shard 0 on a replica with a read lease, and a change is a barrier in that log. So the revision on
that replica is current, and equality extends this to the node that admitted the search and to those that filter
metadata. "At least as new" would not do in either direction: either node can be the one that releases more.

The first row is the chosen design with the comparison removed. I expected the test that pauses a node across a
block to catch that too. It passed, presumably because the queued announcement is read first; only the empty disk
exposed it. So a unit test now changes the revision in the middle of a search.

I expected the equality to fail some searches at each change. Measured on two sites of 8 shards on 6 nodes, with
four clients searching from the other site, on a shared machine:

| Situation | Time to acknowledge | Searches that missed the site |
|---|---|---|
| 100 changes | 11 ms median, 24 ms at most | 0 of 7,914 |
| One change, with a replica of shard 0 paused | 2,638 ms | 0 of 5,467 |
| One change, with another node paused | 20 ms | 0 of 3,908 |

A change is a compare-and-swap on the revision. Otherwise a delayed copy of "unblock" could undo a later "block".

Version probes bypass the policy. A blocked member still needs the site's retirement reports to release a new
version and to confirm its status.

## Refusals

The revision check protected only admitted searches. In fault run 36, a node that was cut off from shard 0 answered `refused` to a member that had been unblocked,
and the SDK does not retry that. A node now refuses a blocked member only under a lease of shard 0, or after reading the policy from a replica that has one. Otherwise it
answers `incomplete`. The readiness probes of `status` had the same fault. A version probe with the revision was the other option, but it fails while the version is not ready, and
would hide the block. A closure needs no confirmation, because shard 0 may be what was lost.

## Quotas

Giving each node 1/n of the quota needs no messages, but a gateway asks only a few of a site's nodes, so a member
would get a fraction of its quota. Instead each node keeps the whole bucket, and reports its usage to the others
twice a second. With 600 queries a minute and 20 s of continuous searching, 807 of 6,059 searches were admitted;
an exact bucket admits 800.

## Named tokens

Checking shard 0 on each request would add a call to every search. A gateway instead keeps a copy for at most 3 s,
and refreshes it in the background after 1 s, only while such tokens are in use. An unknown token forces a read, which
concurrent requests share, so a new token works at once. Past 3 s the gateway answers 503: a stated revocation delay
matters more than serving while the own site is down, and bootstrap and OIDC tokens still work then.

All tokens are one value in shard 0's state, rewritten at each change. That sets the limit of 5,000:

| Tokens stored | Create one | Change the policy | List |
|---|---|---|---|
| Under 50 | 7 ms | 11 ms, from the table above | |
| 4,900 | 16 ms | 13 ms | 17 ms |

## Details of tokens and quotas

Bootstrap and named tokens are stored as hashes, the latter in shard 0's log. A repeated creation gets 409, because the secret is not stored.
Lifetimes follow the median of the clocks of the gateway and shard 0's nodes, so one wrong clock extends none. An expired token stays listed until its name or its space is needed.

ID tokens are recognised by their type, or by a `nonce`, `at_hash` or `c_hash` claim. A node that has missed a policy change fails the search,
and another node answers. A blocked member's version probes are answered, because they keep its model versions from going backward.
A change of `share_filters` or `default_private` is acknowledged once every shard has it.

A quota is a token bucket that holds one minute's queries. Each attempt that a node admits counts, hedges included.
Of a batch, the site answers as many searches as the bucket has room for, and refuses the others.
Nodes report their usage to each other twice a second, so in a burst each node can admit a full bucket; the
excess is repaid before the member is served again. Usage survives a restart, rounded up by at most a tenth of the quota.
A node that was down or paused takes the usage from its peers. Lowering a quota keeps the used fraction.
