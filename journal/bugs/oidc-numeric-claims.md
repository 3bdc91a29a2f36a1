# OIDC refused an integer subject, and failed on a huge expiry

**Found by** an independent test of the clients. `"sub": 81` got 401, and a signed `exp` of 10**400 got 500.

**Cause.** PyJWT requires a string as `sub`. The conversion of a time claim could raise an error that nothing caught.

**Fix.** Only the gateway's own rule checks the name claim. A time claim that overflows or has a wrong type gets 401.

**Cost:** none. **Test:** `test_integer_subject_names_a_user` and `test_invalid_claims_are_refused` in `tests/security/test_oidc.py`.
