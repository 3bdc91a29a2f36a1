# The round after a first load raced with tests

**Found by** continuous integration: `test_segment_from_before_an_erasure_is_not_copied` timed out waiting for a segment file.
An independent repetition saw it fail in 3 of 12 runs on a busy machine.

**Cause.** The module loads over 5,000 documents, so the coordinator starts a round by itself 30 s later. On a quiet machine the
module ends sooner. On a busy one, the round's version retires the version whose file the test awaits. The product is right.
`test_damage.py` and `test_catching_up.py` load as many documents, and the former also asserts a version number.

**Fix.** The tests' `LocalCluster` sets `first_round_document_count=0` unless a test sets it, so no later test can get the race by
growing its corpus. No assertion, limit or seed changed. Setting it in the one module was rejected for that reason.
`tests/coordinator/test_first_load.py` covers the automatic round, and the fault check in `tests/faults` still runs with it.

**Cost:** none in the product.
