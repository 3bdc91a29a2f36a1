# A long row with an unknown flag leaves its earlier version shared (open)

**Found by** an independent tester. Commits 4c9f90c and 51396a0 have it too.

**Symptom.** Under the header `id,private,text`, `a,,secret` precedes `a,X,secret, closed`. `load` rejects only the second row, and another
bank finds `a`. With either defect alone, `a` is private or rejected.

**Cause.** `list_record_ids` reads a long row's flag with `BOOLEANS.get`, while regular rows use `may_be_true`.

**Not fixed** for lack of time, and no fix was tried. The candidate is `may_be_true` where the flag's index is certain.

**Test.** `tests/known_issues/test_long_rows.py`, an expected failure.
