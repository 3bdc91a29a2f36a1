# A brief memory shortage hung a node for ever

**Found by** a tester, who capped the nodes' address space for 4 s at a time.

**Symptom.** The event loop blocked, also after the cap was lifted. The process lived, so nothing restarted it.

**Cause.** A new thread died of `MemoryError` before it signalled its start, and CPython's `Thread.start` waits without a timeout. Thread pools start their threads from the event loop.

**Fix.** Each server has a thread that exits the process once one call of `Thread.start` has lasted for ten checks, 20 s.

**Rejected.** Starting all pools' threads in advance misses the next pool that someone adds. A watchdog for any stall of the loop would also end a node that opens a large database, at every start.

**Cost.** One idle thread, which lists the other threads every 2 s.

**A first version** searched their stacks for that call. At 4,000 times its rate, a tester crashed CPython 3.11.7 with it in three of four runs. It now reads the event for which the call waits.

**Test.** `tests/test_thread_watchdog.py`.
