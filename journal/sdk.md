# One implementation for the sync and async clients

Failover, retry deadlines, idempotency keys and batch offsets must behave identically in both clients, and a
mistake in them duplicates or misreports writes.

| Option | Why not |
|---|---|
| Two hand-written clients | Every rule exists twice. |
| A sync wrapper around an event loop | It needs a background thread to work inside a running loop, as in a notebook. |
| Generated sync source | A build step, and generated code in the repository |
| **Generators that yield requests and sleeps** | Chosen; the others were not built |

Each operation is written once and has no I/O. Two short drivers perform its steps, and `ParamSpec` keeps the
signatures typed. The tests that use a server run against both drivers.

## Retries

The first version never retried a coordinator command after an ambiguous failure, since a second rollback
would publish a second version. The coordinator accepts idempotency keys, so that third retry class was removed.

The first version also gave every write two minutes, so a mistyped URL would have hung `tenbridge load` for
that long. Until a client has reached some server it now uses the read limit; the command fails after 4.7 s.

The searches of one batch request compete for their timeout. So `search_batch` repeats them in smaller requests, with backoff, and enlarges the
requests again while they are quick. Repetitions count against quotas, so a `refused` site causes none.

## Batch size

Batches are sent one at a time, which keeps the input's order for repeated ids. 20,000 documents of 40 words
into one site (3 nodes, 8 shards), two runs, on a shared machine with a load average of about 75:

| Lines per batch | Documents/s | Client CPU per document |
|---|---|---|
| 100 | 5,700 and 5,300 | 20 us |
| 500 | 17,900 and 19,200 | 5.3 us |
| 2,000 (the first guess) | 36,200 and 32,100 | 2.3 us |
| 10,000 | 46,100 and 39,000 | 1.9 us |

The default is 10,000. A body is also cut at 4 MiB, which bounds the cost of a retry.
