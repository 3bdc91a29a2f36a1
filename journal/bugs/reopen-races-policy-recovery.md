# `policy reopen` failed directly after a restore

**Found by** an independent rerun of the reproduction cases, once: the command ended with "if_revision differs".

**Cause,** by reading. The command read the policy's revision and then reopened on that condition. A surviving copy of the policy
that is reinstated in between takes a new revision.

**Failed attempt.** The command tried again unless the reason of the closure had changed. Two losses can have the same reason, so a
delayed command ended the later closure. That was undone.

**Fix.** The policy has a `closure_id`, the revision of the last closure, and the command sends it as `if_closure_id`. It changes
nothing at an open site.

**Cost.** One optional field in each direction.

**Test.** `tests/backup/test_reopening.py` runs the command against the policy's state machine. The race was not reproduced on a cluster.
