# Two invalid bodies got 500

**Found by** an independent test of the clients, with `{"ids":[1],"ids":null}` and with an unknown field whose name looks like an error's location.

**Cause.** `describe_validation_error` follows the location in msgspec's message to quote the value, and assumed that it exists.

**Fix.** If it does not, the message is returned without the value, as a 400.

**Cost:** none. **Test:** `tests/web/test_json.py`.
