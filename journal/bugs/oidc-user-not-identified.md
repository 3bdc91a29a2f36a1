# OIDC users without a name shared one identity

**Found by.** An independent test of privacy, access and audit.

**Symptom.** With `name_claim = "email"`, two users whose claim was empty were both `oidc:`, and one read the content approved for
the other. The 403 of a verified user without a role was audited without the user.

**Cause.** PyJWT's `require` only excludes null, and the claim was formatted as it came. The role mapping raised before the HTTP
layer had a user.

**Fix.** The claim must be a non-blank Unicode string or an integer; anything else gets 401. Integers stay valid because employee
numbers worked before. `MissingRoleError` carries the user into the `request` record. Tokens that declare themselves refresh or
logout tokens are refused too.

**Rejected.** Falling back to `sub` for an empty claim: one user's `sub` could equal another's name.

**Cost.** Users whose provider issues an empty claim are refused until it is filled.

**Test.** `test_name_claim_must_identify_one_user` and the gateway test in `tests/security/test_oidc.py`.
