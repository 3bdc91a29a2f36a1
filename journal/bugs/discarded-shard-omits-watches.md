# `--discard-shard 0` silently omitted the backup's watches

**Found by** a tester.

**How it showed.** Only a lagging replica of shard 0 survived. After the documented discard, all documents were back, but the watches and events were the stale ones, and a deleted watch ran again.

**Cause.** A shard that has had a watch imports none, and a discard removed only documents. A shard with nothing but a watch also counted as empty.

**Fix.** From feature level 2 on, a discard removes the watches and events. Event sequences continue, so that a client's cursor misses nothing. A watch makes an empty shard diverged.
At level 1 no log command can remove them, so the result has `omits_watches`, and the command prints it. Refusing was rejected, because it would block the restore of the documents until the upgrade ends.

**Cost.** A rebuilt site in which someone has created a watch needs `--discard-shard 0`.

**Test.** The last two tests of `tests/backup/test_partial_restore.py`.
