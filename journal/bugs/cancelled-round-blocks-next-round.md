# A cancelled round's training blocked the next round

**Found by** an independent test of versions and training. After a rollback had cancelled a pretrained model's round, the next round missed its deadline.

**Cause.** The worker has one training thread, and a thread cannot be cancelled.

**Fix.** A slow encoder trains and evaluates in a process of its own, which is killed when its step is cancelled. Killing the shared worker would also have ended index builds, and a cancellation flag would need checks inside every encoder. The hashed encoder's jobs stay in the worker.

**Cost.** Two process starts and one more load of the model per round with a pretrained model. An abandoned index build still runs to its end.

**Test:** `tests/node/test_isolated_jobs.py`.
