# `policy reopen` failed directly after a restore (open)

**Found by** an independent rerun of the reproduction cases, once: the command ended with "if_revision differs".

**Cause,** by reading. The command reads the policy's revision and then reopens on that condition. A surviving copy of the policy
that is reinstated in between takes a new revision.

**Failed attempt.** The command tried again unless the reason of the closure had changed. An independent test showed that two
losses can have the same reason, so a delayed command ended the later closure. That is worse than an error, and was undone.
A fix needs an id of the closure in the API.

**Expected failure:** `tests/known_issues/test_reopening.py`, with a mock client; the race was not reproduced on a cluster.
