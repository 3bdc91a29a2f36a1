# An empty `--url` selected another server

**Found by** an independent test of the clients, as a lead.

**Symptom.** With an unset shell variable, `tenbridge delete ID --url "$URL"` ran against the server of `TENBRIDGE_URL` or a local cluster, and exited with 0.

**Cause.** An empty value counted as an absent option.

**Fix.** Every command refuses a `--url` without a URL. An empty `--token` or `--site` was already refused.

**Cost.** A script that passes an empty `--url` on purpose must omit it.

**Test.** `test_empty_url_does_not_select_another_server`.
