# One user's matches delayed every other user's events

**Found by** a tester. One user's 40 watches matched a load of 40,000 notes. Another user's single event came after 144 s.

**Cause.** All watches of a lane share one position, and a range of rows is finished for every watch before later rows are scanned. Matches are recorded at about 11,000 per second.

**Fix.** While a poll is unfinished, the users within whose watches four replies have ended are left out of a second scan, which runs ahead from its own position and alternates with the first. That position is not stored:
the lane's own follows with all watches, and a repeated match gives no second event. The tester's event then came after 1 s (one run).

A first version counted each user's matches. A tester then delayed an event by 86 s with names whose matches took 85 ms each, so a reply now names the watches at which it has stopped.

**Rejected,** by reasoning:

- A lane per user. Each bank would receive one poll per user, instead of two per member.
- Ending a watch with many new matches as `too_broad`. That loses events, and the 40 watches were each below the limit.

**Cost.** During such a backlog, the other users' matches are returned and audited twice, and each of those replies counts against the quota. Their watches still show `catching_up`.

**Test.** `test_backlog_of_matches_does_not_delay_the_watch_of_another_user`.
