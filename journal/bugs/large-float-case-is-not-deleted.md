# A case whose id was a large double survived its deletion

**Found by** a tester, in 2 of 4,594 random case ids, such as `1e100`.

**Cause.** The term index keys a double by its decimal digits, and the leader verified candidates by its binary value. No spelling passed both.

**Fix.** The leader verifies by the decimal digits. The log command keeps the binary value, so that replicas of 0.2.0 agree. It only decides about documents that were overwritten meanwhile, and returns the others to the leader.

**Test.** `test_large_float_names_the_case_of_its_digits` in `tests/loading/test_site_requests.py`.
