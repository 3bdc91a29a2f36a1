# A long document could not be saved under a transformer

**Found by** an independent test of model versions.

**Symptom.** Under MiniLM, every attempt to put 256 KiB timed out, until the SDK gave up after 120 s. 32 KiB succeeded. With a
frozen backbone, a retry succeeded after 22 s.

**Cause.** A put has 10 s, or 30 s in bulk, whatever its size and encoder. Each retry embeds the text again.

**Fix.** A node identifies an embedding by its texts and models. A retry joins one that is running, or takes its result for five
minutes. One that is still queued when its caller leaves is dropped, as before.

**Rejected.** A timeout that grows with the size: the gateway does not know the nodes' speed, and clients have their own timeouts.

**Cost.** One SHA-256 of the texts per put that is embedded in a thread. The first attempts still get 503.

**Test.** `tests/process/test_slow_embedding.py`, which delays the default encoder instead of loading a transformer, and
`tests/node/test_shared_jobs.py`.
