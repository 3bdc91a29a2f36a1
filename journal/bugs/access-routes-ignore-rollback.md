# Access routes ignored a rollback

**Found by** an independent tester of shard faults. A request was approved, its document deleted, and the node restarted on a disk from before the
delete. Until a gateway reported, the other bank's list showed the request as approved. After the site had closed, its approver could still read the
deleted text, and approve a request for it.

**Cause.** The two list methods skipped a restarted replica's wait. Reviews and decisions never checked the closure.

**Fix.** Lists wait like other reads. Another bank's list also needs the shard's rollout record, which a loss removes until the site has closed, and
checks the policy again after its reads. A closed site refuses reviews and approvals, whose replies hold text. The inbox and denials hold none, and
still work, because lost withdrawals must be repeated before the site reopens. The console reached a denial only through a review, so it now offers one
after a refused review too.

**Rejected.** A review with a null `document`: that means a declined or ended request.

**Cost.** Each call of another bank's list reads the policy twice.

**Tests.** `test_rolled_back_shard_serves_neither_training_nor_access_requests` and `test_approver_of_a_closed_site_reads_no_text_but_can_withdraw` in
`tests/backup/test_restart_wait.py`; `test_request_can_be_declined_while_its_review_is_refused` in `tests/console/test_access_pages.py`.
