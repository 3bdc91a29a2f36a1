# A request of an interrupted load undid a later delete

**Found by** an independent test of the clients. A delayed request, or a paused gateway, applied a batch after
`--resume` and an acknowledged delete.

**Cause.** The idempotency keys were lost with the process.

**Fix.** The loader records the key and digest of each request before it sends it. The next load sends them to
`/v1/cancellations`, which commits an empty deletion under every key that the request may have.

**Options and limits.** Repeating the request needs its text on disk, and would write rows that the corrected input
lacks. Keys derived from the content would make a later, deliberate reload a no-op. A load from another machine or state
directory cannot know those requests.

**Cost:** one fsync per request, one new route, and a state directory also for pipes. **Test:**
`tests/loading/test_site_requests.py`.
