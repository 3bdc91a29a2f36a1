# Two ids differed after a run with lost disks and restores (not reproduced)

**Found by** a tester's checker, in one of [twelve runs](../promise-check.md) on 51396a0 to a541c52. The history was not kept, so the ids cannot be traced. Restores have not merged states since.

**Attempt.** Another tester ran four loads on 4a4d75ae with a new checker: three sites, 49,017 writes and 137 faults, with 25 running restores of emptied, rolled-back and lagging shards and 11 restores from nothing.
No write was lost that had to survive, and no record was partial. That checker allows each id any state from the backup on, and was not tested with planted errors. Small restores often ended before their first fault.

**Likely causes.** Three bugs of those twelve runs changed single ids, among them [a stale case deletion](stale-case-deletion-loses-moved-document.md), and are fixed. That one of them explains the two ids is a guess.

**Test.** None can show it. `tests/backup` covers the restores.
