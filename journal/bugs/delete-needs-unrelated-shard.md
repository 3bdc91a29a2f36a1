# A delete waited for an unrelated shard

**Found by** an independent test of the loader's fixes. With one of two shards down, `delete 81` hung although its shard
was up.

**Cause.** The lookup of `81.0` had the retries of a write, and its failure failed the command.

**Fix.** The lookup has a timeout of 3 s and no retries. If it fails, the exact ids are deleted, with a warning.

**Options and limits.** A lookup after the deletion cannot tell whether the exact id was stored.

**Cost:** a delay of that timeout while a shard is down, and no report of other spellings then. **Test:**
`tests/loading/test_spellings.py`.
