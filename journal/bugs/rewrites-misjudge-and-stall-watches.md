# Many rewrites lost events and stalled all watches

**Found by** testers.

**How it showed.** After 64 rewrites, a match that had stopped and started gave no event. A rewritten record of many chunks held the scan thread for minutes. Loading a file again after a restore gave events for old matches.

**Cause.** The walk through a record's versions had a fixed depth, ran once per chunk, and could not be interrupted. A put without a predecessor counted as a new start, also when a restore had removed that.

**Fix.** A record is decided once. The walk has no depth limit, stops at the scan's deadline, and continues from a cache. Only a tombstone or a failing version counts as the end of a match.

**Cost.** A cache of 256 walks per shard.

**Tests.** `test_long_history_is_followed_to_its_start`, `test_record_is_returned_once_for_all_its_chunks`, `test_repeating_a_lost_write_gives_no_event_for_an_old_match`.
