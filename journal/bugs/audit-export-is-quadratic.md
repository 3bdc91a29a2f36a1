# An audit export took quadratic time within each file

**Found by** an independent tester: after 60,000 sequential searches, pages grew from 32 to 211 ms, and the export took 8.2 s.

**Cause.** Each page read all block headers from the start of its file. That mattered once a file had a block per request.

**Fix.** A reader caches the offsets at which its last 256 pages ended, and continues there if the header matches. A miss reads from the
start. An offset in the cursor was rejected: a client could point it into a payload, which holds other members' bytes.
The same script now has pages of 23 and 21 ms, and an export of 2.2 s (one run).

**Cost.** Damage is named on the page that reaches it, not on the file's later pages. `--since` still reads every block header once.

**Test.** `test_pages_do_not_reread_earlier_blocks` in `tests/audit/test_damage_and_paging.py`.
