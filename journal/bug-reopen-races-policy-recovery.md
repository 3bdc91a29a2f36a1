# `policy reopen` failed directly after a restore

**Found by** an independent rerun of the reproduction cases, once: the command ended with "if_revision differs".

**Cause,** by reading. The command reads the policy's revision and then reopens on that condition. A surviving copy of the policy
that is reinstated in between takes a new revision.

**Fix.** The command reads and tries again, unless the reason of the closure has changed. Dropping the condition would let a delayed
attempt end the closure of a later loss.

**Cost:** none. **Test:** `tests/cli/test_reopen.py`, with a mock client; the race was not reproduced on a cluster.
