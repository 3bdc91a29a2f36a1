# A line with a failed condition took effect if its id was repeated

**Found by** a tester. A stale `if_revision` line with `private: false` shared a private document, because a second line of its id had `if_exists`.

**Cause.** The lines of one id in one entry were merged with the last condition and the first flag.

**Fix.** Merging has the effect of applying the lines in order, as it always had across entries. The shard checks the first line's condition. A later line finds the id live and with a new revision, so only `if_exists: true` holds.

**Rejected.** Checking all conditions against the state before the request would make the answer depend on where an entry ends.

**Cost.** Two lines of one id with the same `if_revision` now always get 409.

**Test.** `test_conditions_of_a_repeated_id_apply_in_order` in `tests/records/test_write_outcomes.py`.
