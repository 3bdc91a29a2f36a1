# `--resume` skipped or rejected rows that the site lacked

**Found by** an independent test of the clients. After a restore it reported 6,000 rows with 2,000 stored. A removed
duplicate stayed. Partly written numbered rows were rejected for good, and a moved chunk was copied twice.

**Cause.** The checkpoint recorded what had been acknowledged, not what was stored.

**Fix.** There is no checkpoint any more. `--resume` reads the stored rows and sends those that differ. The chunks of a
numbered row carry a digest of it, by which a partial write is recognised.

**Options and limits.** An id of the site's history in the checkpoint would cover restores only.

**Cost:** a resumed load reads all its rows. Like a repeated load, it saves a row again that was deleted since the
interruption. **Test:** `tests/loading/test_load_command.py` and `tests/loading/test_numbered_rows.py`.
