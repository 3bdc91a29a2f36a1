# A filter missed an equal value without a notice

**Found by** an independent test of the clients. `"81"` missed the case `81` if other cases were strings, and a composed `München` missed a decomposed one.

**Cause.** A filter compares types and bytes, and the notice on types is left out when the field also holds strings.

**Fix.** The gateway adds the other type of a numbered case, and both Unicode forms of a string. Normalising the stored keys instead would need a new term format.

**Cost:** up to three keys per value. **Test:** `test_filter_matches_both_forms_of_a_case_and_a_name`.
