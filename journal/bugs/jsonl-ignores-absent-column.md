# A named field that no JSON line had was ignored

**Found by** an independent test with realistic exports. A renamed field lost text or the case, with exit code 0.
`--number` read `12 50` as 1250, and `--date` skipped integers, lists and nested fields.

**Cause.** Only tables have a header to check.

**Fix.** Lines are held back until each named field has appeared, and otherwise the load stops. Spaces must separate
groups of three digits, and the other types are converted.

**Options and limits.** A check per line would refuse exports that omit nulls. The first version also refused an absent
`--date` field; a respelled sample showed that small deltas lack such fields, so these now need a similar name to be
refused.

**Cost:** a file whose first value of a field comes late is copied to `$TMPDIR` up to there. **Test:**
`tests/loading/test_spellings.py` and `tests/loading/test_values.py`.
