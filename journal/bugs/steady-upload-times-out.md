# A steady upload of over 60 s timed out

**Found by** an independent test of the clients. `tenbridge publish` failed on a link that needed 90 s for the file.

**Cause.** The body was one `bytes` value, and httpcore applies the write timeout to each value as a whole.

**Fix.** Every body is written in slices of 64 KiB, so `timeout_s` limits silence, as the manual says.

**Cost:** one copy of each slice. **Test:** `test_steady_upload_may_outlast_the_timeout` in `tests/client/test_connections.py`.
