# A reload accepted an expired certificate

**Found by** an independent test of the operator's tools. The node logged `reload complete`, closed its connections, and no peer accepted it again.

**Cause.** A process checked its own certificate's chain, but not its dates.

**Fix.** A reload checks the dates of the certificate and its authority first. A start still does not: a clock that is wrong at boot would keep the process down.

**Cost.** None.

**Test:** `test_reload_with_an_expired_certificate_changes_nothing` in `tests/operations/test_credentials.py`.
