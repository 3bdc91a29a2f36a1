# A forgotten policy made old matches give events

**Found by** a tester, with a share filter of 1,000 case ids. After eight changes had hidden a document, the ninth showed it again, and it gave an event although it had matched at the watch's creation. Another tester saw the same with a filter from before the finalisation.

**Cause.** A member's history ends after 256 KiB or 64 changes of the policy, and at the finalisation. The oldest remaining filter was applied to all earlier times, so the document seemed to have first matched at the last change.

**Fix.** The history says from when it is complete. A version from before that time counts as matching since its put, if it matches under any known policy. That is the earliest possible time, so it gives no event for a known match.

**Rejected.** An entry without a filter at the start of the history. Positions are encrypted by their period, so every change for another member would have restarted this member's scan.

**Cost.** None for a watch that is not delayed. One that is delayed for longer than the history can miss a match that a write has hidden and another has shown again.

**Test.** `test_old_match_gives_no_event_after_more_policy_changes_than_the_history_keeps`, and `tests/storage/test_visibility_history.py`.
