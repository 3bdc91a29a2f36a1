# A reused idempotency key got 200 without effect

**Found by** testers. A superseded delete that was repeated after 70 minutes got 200, although the manual promises 409 after an hour. A second loader's delete with the key `1` got 200 and deleted nothing,
because another user had once sent that request.

**Cause.** Keys expired after one to two epochs of an hour, which restarts prolonged. A result did not name its user.

**Fix** (feature level 2). An epoch is a second. A leader advances it before a write if it is a minute behind, and every five minutes when idle, by the time that its own process has measured.
A result holds a digest of its user, and another user's repetition counts as expired: it gets 200 only while the effect lasts, and 409 otherwise.

| Option | Verdict |
|---|---|
| Derive keys from the user too | A retry with a rotated token, or across the upgrade, would apply twice, and could revive a delete |
| Stamp results with the leader's wall clock | A new leader with a fast clock would refuse fresh retries |
| Advance the clock by a timer alone | A write just after a suspension or an election would get an old epoch, and expire at once |

**Cost.** 11 bytes per stored key. One log entry per shard and minute under writes, which one write waits for. The time during which all replicas of a shard are down is not counted.

**Tests.** `tests/node/test_key_clock.py`, and `test_key_of_another_user_is_not_acknowledged_without_effect` in `tests/records/test_write_outcomes.py`.

A tester then found that feedback counted as still in effect after the opposite mark. The check now compares the mark (`test_late_retry_of_feedback_fails_after_the_opposite_mark` in `tests/storage/test_expired_keys.py`).
