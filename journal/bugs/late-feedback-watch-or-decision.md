# Unanswered feedback, watch changes and decisions could apply late, and the console sent some requests twice

**Found by** testers. An approval that had failed with a timeout could release its document afterwards, and late feedback or a late withdrawal could undo a newer one. Two tabs, or an edited justification, created a second watch or access request.

**Cause.** Only documents and administrative changes could be cancelled. The console chose a random key per dialog, and a key covers the body.

**Fix.** `POST /v1/cancellations` takes those paths too, from the roles that may send them, and the SDK and the console send it. Feedback is cancelled like training pairs.

Watches and decisions have no idempotency key in the log. Their leader confirms its state, checks the cancellation's key, and proposes without an `await` between the two. A cancellation commits that key twice, so its answer
follows any command that was proposed before the first entry applied. So no log command changes, and no finalisation is needed.

The console numbers its watches of one search, and its requests for one document. Every tab tries the same numbers, and passes those that are deleted or closed. An access request's new field `request_key` names it regardless of its text.

**Rejected.** A field in the decision's log entry, or a wrapping command: both need level 2 on every replica. Refusing a second open request or an equal watch in the shard: API users may want both.

**Cost.** One more round trip among the replicas for a watch's change or a decision, which was not measured. A gateway or leader of 0.2.0 does not cancel these writes. After 32 deletions of one search's watch, two tabs can again create two.

**Tests.** `tests/records/test_cancelled_commands.py`; in Chromium, `test_unanswered_approval_is_cancelled`, `test_unanswered_feedback_is_cancelled_before_the_next`, `test_two_tabs_create_one_watch`,
`test_two_tabs_send_one_request_and_another_after_a_denial` and `test_edit_before_the_first_request_arrives_makes_no_second_request`.
