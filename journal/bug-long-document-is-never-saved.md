# A long document cannot be saved under a transformer (open)

**Found by** an independent test of model versions.

**Symptom.** Under MiniLM, every attempt to put 256 KiB timed out, until the SDK gave up after 120 s. 32 KiB succeeded. With a
frozen backbone, a retry succeeded after 22 s.

**Cause.** A put has 10 s, or 30 s in bulk, whatever its size and encoder. Each retry embeds the text again.

**Fix.** None was tried, for lack of time. A retry could join the running attempt with its key.

**Expected failure.** `test_retried_put_of_a_long_document_succeeds_under_a_slow_encoder` in
`tests/known_issues/test_encoders.py`. It delays the default encoder instead of loading a transformer.
