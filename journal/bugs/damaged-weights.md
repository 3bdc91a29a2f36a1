# Damaged weights were embedded with and trained on

**Found by** the independent tests of the known issues and of model versions.

**Symptom.** After 10% of a leader's weights file was zeroed, 100 of 100 new documents had wrong scores at the two intact
replicas, also after restarts. A damaged archived file gave wrong vectors after a rollback, or blocked it. A coordinator's
damaged file was served with status 200, and became the base of the next model.

**Cause.** Two. The file was mapped, so later damage changed a loaded encoder. And `ModelStore.fetch` trusted one
verification for the life of the process.

**Fix.** `map_model_file` reads the file into private memory and compares the digest of that copy with the file's name.
Every load goes through it: nodes, workers, training, gateways, encoder processes and coordinators. `fetch` verifies at each
call, and replaces a damaged or unreadable (EIO) file. Only frequent callers accept a verification of the last 30 s, and
their loads check the copy anyway. All three roles also verify their files periodically, so that a restarted
encoder process finds an intact one. A build read `backbone_id` from the unverified header; it now uses a verified copy.

**Rejected.**
- A periodic check alone: wrong vectors are replicated under valid checksums before it runs.
- A sealed `memfd` that is shared with child processes: less memory, but descriptors must be passed to three kinds of child.
- A digest parameter in every job: a caller can omit it, and the name already holds it.

**Cost.** The processes of a machine no longer share the pages: each holds 17 MB per loaded default model, and an encoder
process up to its file's size. Each load hashes the file twice, and each served file is hashed every 30 s. Speed was not measured.

**Tests.** `tests/encoder/test_resident_weights.py`, `tests/process/test_damaged_weights.py`.
