# A building model's dead encoder process is not replaced

**Found by** an independent test of model versions.

**Symptom.** A gateway's encoder process for the building model was killed. At the cutover, 30 s later, about 30 searches got 503
while `/readyz` gave 200.

**Cause.** Only a request detects the exit, so the new process starts loading at the first search.

**Fix.** A thread checks every second whether the child has exited, and replaces it. After a failed load it backs off to 30 s.

**Cost.** One thread per encoder. A child that dies just before a cutover still has to load, like that of the active model.

**Test.** `test_idle_encoder_process_is_replaced_after_its_exit` in `tests/encoder/test_process.py`.
