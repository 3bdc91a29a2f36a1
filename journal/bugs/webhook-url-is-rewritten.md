# A webhook's signed URL was rewritten

**Found by** a tester of the dependencies. The HTTP client sent `?sig=a%2Fb` as `?sig=a/b`, so a receiver that checks a signed URL would refuse every event.

**Fix.** The path and the query keep their escapes. Only spaces and characters outside ASCII get new ones.

**Left.** The webhook ignores `HTTPS_PROXY`, which a gateway may have for its OIDC provider. Following it would send events for an internal receiver to that proxy.

**Test.** `tests/watches/test_webhook_urls.py`.
