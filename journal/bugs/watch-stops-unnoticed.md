# Watches and webhooks stopped unnoticed

**Found by** testers.

**How it showed.** A watch with a wildcard or a misspelled filter showed `current`. An added gateway had no webhook, and kept the poller's role, as did one that was cut off from a bank. A response header above 8,190 bytes stopped the deliveries. Nobody could delete the watches of a former OIDC user.

**Cause.** Watches skipped the checks of a search. A new kit got only the tokens. Any poller that answered its leader counted as working.

**Fix.** A wildcard gets 400, and a creation returns a search's notices. A new kit copies the shared settings. Another gateway takes over after 15 s of failures, unless it had the same failure within 15 minutes. Headers may have 256 KiB, also those of an OIDC issuer. An admin can list and delete any user's watches.

**Cost.** Creating a watch with a filter costs one search. While a bank is down for all gateways, the poller changes up to once per gateway and 15 minutes.

**Tests.** `test_creation_gives_the_notices_of_a_search`, `test_admin_lists_and_deletes_the_watches_of_a_user`, `test_new_gateway_kit_has_the_settings_that_gateways_share`, `test_webhook_gets_signed_events_after_failures`, `tests/watches/test_time_sources.py`.

## Stored watches with a wildcard

Only a creation refused a `*`, so a watch that 0.2.0 had stored stayed `current`. It is now `delayed` as `incompatible` at every bank, with a notice. It keeps giving events for the word without the `*`.
The cost is one more decoding of each listed search. `tests/watches/test_status.py` tests it.
