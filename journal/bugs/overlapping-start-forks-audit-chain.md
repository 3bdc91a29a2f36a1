# Starting a gateway while its predecessor drained forked the audit chain

**Found by.** An independent test of privacy, access and audit.

**Symptom.** Both processes appended to one chain. `audit verify` and `audit export` failed from then on.

**Cause.** A gateway took no lock, and read the chain's head while the old process still wrote.

**Fix.** Every writer locks its audit directory before it reads the head, and a gateway before it listens. A second process waits
up to 15 s, and is then refused.

**Rejected.** Locking the data directory would miss two processes with one `audit.directory`.

**Cost.** An overlapping start waits for the drain.

**Test.** `test_second_writer_is_refused` in `tests/audit/test_damage_and_paging.py`.
