# A stalled upload was not retried

**Found by** an independent test of the clients. A network stall of 35 s within a request body ended `load` with `InvalidRequestError`.

**Cause.** The gateway answers 408 with the code `invalid_request`, and the client classified errors by their code alone.

**Fix.** The client takes any 408, also a proxy's, for `DeadlineExceededError`, and retries under the same key. Changing the gateway's
code would have changed the documented HTTP API.

**Cost:** none. **Test:** `test_stalled_upload_is_retried_under_its_key` in `tests/client/test_clients.py`.
