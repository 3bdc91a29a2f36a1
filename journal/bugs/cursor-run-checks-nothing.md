# The short fault run with cursors could check nothing

**Found by** a run on a busy machine, which failed with "no complete walk had a document that it had to list".

**Cause.** A walk must list a document only 30 s after its put, and the faults lasted 30 s. Only a walk that began in the last moment had any such document: a passing run had 17 required hits in 82 walks.

**Fix.** The faults last 45 s, like those of the other short runs, with the same seed and checkers.

**Test.** `test_cursors_listings_tokens_and_audit_logs_hold_under_seeded_faults`.
