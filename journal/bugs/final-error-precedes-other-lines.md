# A bulk put applied a line after its 409

**Found by** a tester. A bulk put with one failing condition got 409. The client then deleted another of its documents, and a delayed entry of the put revived it.

**Cause.** At the first error, `WritePipeline` cancelled its calls in flight and returned. A cancel frame does not recall an entry that the leader has proposed.

**Fix.** A final error now waits for every entry in flight, and becomes a 503 if one of them ends without an answer. That alone is not enough: an earlier attempt of the same
request may still be at another gateway, and send entries that this attempt never reached. So a request of several entries also commits its cancellation key in every shard before it answers.
The same holds for deletions, and for the 400 after 100,000 line errors.

**Rejected.** Sending all remaining lines would also use up every key. But it would save later lines of the id whose condition failed.

**The same mistake elsewhere.** Feedback, watches, decisions and changes of the policy, tokens or nodes passed a node's 429 on, although another attempt of that call could have been applied.
They now wait like document writes (`commit_request`).

**Cost.** Such a 409 takes one more barrier, and needs every shard. A request of one entry, such as a single conditional line, is unchanged.

**Tests.** `tests/gateway/test_final_errors.py`.
