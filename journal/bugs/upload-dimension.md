# An upload with more than 1,024 dimensions stopped all search

**Found by** the independent test of model versions.

**Symptom.** A model of 1,536 dimensions was accepted and activated. Every search then got 503.

**Cause.** The scan kernels support 1,024 dimensions, and a site that is too small for a segment is ready without a scan.

**Fix.** The upload gets 400. It is the only source of a new dimension, also for `publish --pretrained`.

**Rejected.** A limit in `load_encoder`: it is the index's limit, and users also load models without an index.

**Cost.** None.

**Test.** `test_bad_requests_name_the_cause_and_publish_nothing` in `tests/coordinator/test_api.py`.
