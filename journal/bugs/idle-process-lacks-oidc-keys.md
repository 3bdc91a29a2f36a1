# An idle gateway process refused OIDC users during a provider's outage

**Found by** a tester. A token worked on only one connection in four. With a silent provider, every search after an idle interval waited for a new fetch, beyond its timeout.

**Cause.** Each process fetched the keys only for a request, and remembered a failure for 8 s.

**Fix.** Each process fetches them at its start and every 270 s, and repeats a failed fetch every 5 s.

**Rejected.** Stored keys would also serve a process that starts during the outage. But their age would depend on the wall clock, and a withdrawn key could return with an old disk.

**Cost.** One request per idle process in 270 s.

**Test.** `test_gateway_accepts_and_audits_an_oidc_user` in `tests/security/test_oidc.py`.
