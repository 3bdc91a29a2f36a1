# A building model's dead encoder process is not replaced (open)

**Found by** an independent test of model versions.

**Symptom.** A gateway's encoder process for the building model was killed. At the cutover, 30 s later, about 30 searches got 503
while `/readyz` gave 200.

**Cause.** Only a request detects the exit, so the new process starts loading at the first search.

**Fix.** None was tried, for lack of time. The parent could wait for the child's exit in a thread.

**Expected failure.** `test_idle_encoder_process_is_replaced_after_its_exit` in `tests/known_issues/test_encoders.py`. It shows
the cause, without a cutover.
