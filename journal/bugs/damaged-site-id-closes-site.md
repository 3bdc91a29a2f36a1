# A damaged `site-id` file closes an intact site

**Found by** an independent test of the libraries.

**Symptom.** After one flipped bit in a gateway's `site-id` and its restart, the site closed with "shard 0 lost every copy".

**Cause.** The file has no checksum, and any other id counts as proof of a loss.

**Fix.** The gateway ignores an id that is malformed or differs from `site-id.crc32`, and learns it again. A checksum inside the file was
rejected: after a downgrade it would close the site. A format check alone misses a flip to another hexadecimal digit.

**Cost.** One more file. A file of an earlier release gets its checksum at the first start, so damage before then is found only if
the id is malformed.

**Test.** `tests/backup/test_site_id_file.py`.
