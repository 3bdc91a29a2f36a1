# An old version of a row shared it

**Found by** an independent test of the clients. In a history export, a `false` version was searchable until the `true`
one 30,000 rows later, or for good if that was rejected.

**Cause.** Versions were merged within one batch only.

**Fix.** A first reading notes the last possibly private version of each id, and earlier versions are saved as private.
A row without a flag after a rejected private version is rejected.

**Options and limits.** Delaying only the rows that share a stored private one needs no second reading, but still shares
new rows.

**Cost:** the input is parsed twice, and a pipe is copied to `$TMPDIR` first. **Test:**
`tests/loading/test_private_flags.py`.
