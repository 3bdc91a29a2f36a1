# A respelled case shared a private numbered row

**Found by** an independent test of the loader's fixes. The private `12/1` got a shared copy `12.000/1`, and a row of a
padded case was shared once its export had ids.

**Cause.** Private rows were looked up only in the new spelling of the case.

**Fix.** They are also looked up as written, without padding, and as earlier releases read `12.000`. A new numbered row
is rejected if its position in the other spelling holds its text, or a private row while it has no flag.

**Options and limits.** Replacing `12/1` could delete a row of the real case 12.

**Cost:** one more id in the lookup of such a row. **Test:** `tests/loading/test_spellings.py`.
