# A proxy's early 413

**Problem.** A proxy may answer 413 after the headers, and close. The upload then gets a reset. `Client` still reads the response, which the kernel keeps. asyncio closes a socket whose write has failed,
so `AsyncClient` saw only a lost connection, and repeated the whole batch until its retry timeout. A test with such a server reproduced it.

| Option | Why not |
|---|---|
| Split after any reset | The halves have new idempotency keys, although the whole may have been applied |
| `Expect: 100-continue` | httpcore sends the body without waiting, and waiting would cost every batch a round trip |
| A network backend on raw sockets | It needs httpx's private pool, and its own TLS, timeouts and name resolution |
| Send every large body from a thread | A cancelled call could no longer stop its upload |
| **Repeat a reset upload once on a blocking socket** | |

Only the last was built. The repetition has the same key, and happens only after a reset of a body above 16 KiB.
