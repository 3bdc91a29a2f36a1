# Routes ignored the query string

**Found by** an independent test of the clients. `POST /v1/deletions?dry_run=true` deleted the case, and
`POST /v1/documents?private=true` shared the document.

**Cause.** Only handlers that decode a query checked it.

**Fix.** Every route that needs a token and declares no query type answers 400 to any query string.

**Cost.** A client that appends a cache-busting parameter must stop doing so.

**Test:** `test_query_parameters_are_refused_and_change_nothing` in `tests/gateway/test_http_api.py`.
