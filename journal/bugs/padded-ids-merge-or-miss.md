# Padded ids were merged or missed

**Found by** an independent test of the loader's fixes. Two JSON rows whose ids differed in padding overwrote each
other, the SDK's delete missed a padded id, and a trimmed export shared a second copy of a private row.

**Cause.** Padding was dropped in every format, and a padded copy was found only from the identical padding.

**Fix.** Typed formats keep their padding again, as in earlier releases. `load` rejects a padded id, and `delete` fails,
if only the stripped one is stored.

A trimmed spelling finds its padded copy through two lookups. `/v1/padded-ids` uses an index like that of chunks, which
holds only padded ids, also `CASE  /1`. Case listings take `ignore_padding`: the term index already keeps a string's spellings
in one key range, so no stored format changes. `load` rejects the row, and `delete` fails, with the stored spelling.

**Options and limits.** Stripping in every format caused the merge and the missed delete, and did not reach stored data.
Rejecting all padded ids would refuse valid exports. Probing every width costs up to 512 reads per row. For cases, only spaces
count as padding. The API and the SDK stay exact.

**Cost:** one more lookup on all shards per batch, and 16 bytes per padded id at a leader. Reloading 60,000 rows into 4 shards
took 6.8 and 7.3 s against 6.8 and 6.4 s, and with `--replace-cases` 9.6 and 7.8 s against 8.7 and 7.1 s (both loaders against the
new nodes, at a load average of 16 on 32 cores). **Test:**
`tests/loading/test_spellings.py` and `test_site_requests.py`.
