# A site accepted an access request while a loss closed it

**Found by** following up an unreproduced lead.

**Symptom.** A request was submitted while shard 1 was down. If the shard returned on an old disk, the site accepted it for a deleted document.
If it returned empty, the requester got 404 for a lost one. A closed site promises 403.

**Cause.** The receiving node reads the policy, and then waits for the shard's leader. That shard's recovery closes the site during the wait.

**Fix.** The leader confirms its log, requires a rollout record, which a loss removes until the site has closed, and checks the closure before it commits.
The refusal does not name the closure's reason. An approval checked the closure without confirming the log, so a new leader might not yet have applied
the loss. It now confirms first; that case was not reproduced.

**Rejected.** Reading the policy again after the commit, as lists do: the refused request would stay in the inbox.

**Cost.** One confirmed read for each submission and approval, and a policy read for a submission at a shard that has ever lost data; not measured.

**Test.** `test_submission_that_waits_for_a_lost_shard_is_refused` in `tests/backup/test_restart_wait.py`.
