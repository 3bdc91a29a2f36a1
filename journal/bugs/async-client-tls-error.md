# `AsyncClient` raised `ssl.SSLError`

**Found by** an independent check of the libraries' behaviour. One flipped bit in a response ended a put without a failover.

**Cause.** httpcore's asynchronous backend translates TLS errors only during the handshake.

**Fix.** The asynchronous clients' transport turns them into `httpx.ReadError`, which is retried like any lost connection.

**Cost:** none. **Test:** `test_damaged_tls_record_causes_a_failover` in `tests/client/test_connections.py`.
