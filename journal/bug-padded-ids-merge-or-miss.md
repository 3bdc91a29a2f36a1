# Padded ids were merged or missed

**Found by** an independent test of the loader's fixes. Two JSON rows whose ids differed in padding overwrote each
other, the SDK's delete missed a padded id, and a trimmed export shared a second copy of a private row.

**Cause.** Padding was dropped in every format, and a padded copy was found only from the identical padding.

**Fix.** Typed formats keep their padding again, as in earlier releases. `load` rejects a padded id, and `delete` fails,
if only the stripped one is stored.

**Open.** A trimmed id or case does not find its padded copy. Stripping in every format was the attempt to fix that. It
caused the merge and the missed delete, and did not reach stored data. Without it, the gap applies to new data again.

**Options and limits.** Rejecting all padded ids would refuse valid exports. Probing every width costs up to 512 reads
per row. Not tried: a lookup by stripped id on all shards, for which `ChunkIndex` could hash each id up to its
trailing spaces. It needs a new request, and cases need the same in the term index.

**Cost:** a padded typed row is rejected if a CSV load has stored it stripped. **Test:**
`tests/loading/test_spellings.py`, with an expected failure for the open part.
