# Spellings of one string collided in filters, and a share filter leaked them

**Found by** a tester.

**Symptom.** Of 58,905 payment histories such as `--X------X---X---X--`, a filter of 1,000 matched 1,005. As a share filter, it gave another bank those five documents.

**Cause.** A string's key has 40 bits of its folded spelling, so that one range finds the other spellings, and 24 bits of its bytes. All these values fold to `xxxx`.
That risk was accepted for two spellings, but it grows with the filter's values times the stored spellings. The exclusion of listed cases trusted the same key.

**Fix.** Every string has a second key, the 64-bit hash of its bytes. A filter sends both. A node drops the first wherever it has the second, in filters, share filters, watches and cursors.
The new key has the kind of array keys, under which release 0.2.0 finds nothing and which changes none of its notices; its own code confirmed that. So the fix needs no feature level.

**Rejected.**

- Verifying the documents: another bank's filter has only hashes, so it needs the new hash anyway.
- A second key only for strings with punctuation or capitals: the plain spelling would still collide with the others.
- One key with other bits: gateways of 0.2.0 look up the old one.

**Cost.** 10.5 bytes of index per distinct string, and 1 per repeated one, measured with 20,000 documents. A filter sends 48 bytes per string instead of 24.

**Limit.** A gateway or node of 0.2.0, and a shard's segments of 0.2.0 until they are built again, still use the old key alone.

**Test.** `tests/terms/test_exact_keys.py`.
