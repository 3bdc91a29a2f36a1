# A bulk put applied a line after its 409

**Found by** a tester. A bulk put with one failing condition got 409. The client then deleted another of its documents, and a delayed entry of the put revived it.

**Cause.** At the first error, `WritePipeline` cancelled its calls in flight and returned. A cancel frame does not recall an entry that the leader has proposed.

**Fix.** A final error now waits for every entry in flight, and becomes a 503 if one of them ends without an answer. That alone is not enough: an earlier attempt of the same
request may still be at another gateway, and send entries that this attempt never reached. So a request of several entries also commits its cancellation key in every shard before it answers.
The same holds for deletions, and for the 400 after 100,000 line errors.

**Rejected.** Sending all remaining lines would also use up every key. But it would save later lines of the id whose condition failed.

**The same mistake elsewhere.** Feedback, watches, decisions and changes of the policy, tokens or nodes passed a node's 429 on, although another attempt of that call could have been applied.
They now wait like document writes (`commit_request`).

**Cost.** Such a 409 takes one more barrier, and needs every shard. With 8 lines, 2 shards and 3 replicas on a very busy machine, its median rose from 6.8 to 7.8 ms in 0.2.0
to 12.5 to 19.1 ms (three alternating runs). Single puts, at 7.0 to 7.2 against 8.6 to 10.3 ms, show the share of this release's other changes. A request of one entry, such as a single conditional line, is unchanged.

**Tests.** `tests/gateway/test_final_errors.py`.

**The same mistake in a later change,** found by a tester. The 409 for the deletion of a file's path depends on the site's state, and neither used up nor consulted the key. It now cancels the request first,
and is skipped if an earlier attempt has reached the path's shard. The test is `test_refusal_of_a_file_path_agrees_with_the_other_attempts` in `tests/records/test_write_outcomes.py`.
