# Hedging a search to a second gateway

A paused gateway keeps its connections open, so the SDK failed over only at its timeout: 5 s.

Indicative figures: one local site with two gateways, on a machine with a load of about 30 on 32 cores. After 200
searches, the preferred gateway got SIGSTOP before the next search.

| Client | Hedges | Median of the 200 | Hedges among them | Search at the paused gateway |
|---|---|---|---|---|
| `Client` | Denied | 17.5 ms | 0 | 5,056 ms |
| `Client` | Allowed | 18.4 ms | 0 | 136, 80, 124 ms |
| `AsyncClient` | Denied | 18.5 ms | 0 | 5,094 ms |
| `AsyncClient` | Allowed | 20.0 ms | 2 | 103, 95, 112 ms |

Not built:

- A hedge at the 95th percentile. It duplicates one healthy search in twenty, and every duplicate is audited and
  charged to a quota at each site. 1.5 times the 90th percentile leaves a narrow distribution alone.
- A thread pool for the synchronous client. Its threads are joined at exit, so a command would still wait for the
  paused gateway. Each attempt gets a daemon thread instead. The first needs one too, because the caller must be able to
  return while it blocks. A client with one URL starts no thread.
