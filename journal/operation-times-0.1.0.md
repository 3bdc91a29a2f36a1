# Operation times of release 0.1.0

That release ranked by the inner product alone and had another search path. [operation-times.md](../docs/performance/operation-times.md) has the current figures.

```sh
python -m benchmarks.operations --documents 10000
python -m benchmarks.operations --documents 100000
```

Each command starts two sites of 8 shards on 3 nodes, with default settings and the hashed encoder. One site gets that
many documents of about 500 bytes, and the other a tenth as many. Each has one training pair per ten documents of the
larger site. The figures are from one run each, over loopback, on a 32-core AMD EPYC virtual machine whose load average
from other work was about 15. Differences below about 30% are noise.

## Requests

Median milliseconds, for **10,000 / 100,000 documents**, one request at a time. HTTP (`http.client`) and the synchronous
SDK use an open connection, with 15 repetitions. The CLI time is the whole process, with 5 repetitions.

| Operation | HTTP | SDK | CLI |
|---|---:|---:|---:|
| Status | 4.9 / 5.5 | 5.9 / 6.2 | 451 / 430 |
| Consortium view\* | 3.4 / 3.9 | 4.6 / 4.5 | 386 / 466 |
| Search, k = 10 / 100 | 2.7 / 4.4 | 3.3 / 6.2 | 317 / 524 |
| Search with an identifier | 2.4 / 3.5 | 2.4 / 4.7 | 431 / 388 |
| Search with a term | 3.8 / 4.2 | 5.1 / 5.2 | 416 / 447 |
| Search with a 1% filter | 3.6 / 4.1 | 4.2 / 4.2 | 415 / 413 |
| Search grouped by case | 4.2 / 5.1 | 5.5 / 6.1 | 441 / 402 |
| Exact search | 2.1 / 4.2 | 3.1 / 5.0 | 408 / 466 |
| Batch of 6 / 60 searches | 4.0 / 38 | 5.5 / 43 | 436 / 820 |
| Put 70 / 700 words | 6.6 / 6.6 | 7.0 / 8.3 | 419 / 440 |
| Get 70 / 700 words | 2.7 / 2.8 | 3.6 / 3.4 | 413 / 434 |
| Delete | 7.3 / 5.9 | 7.9 / 6.9 | 381 / 368 |
| Put 200 / 2,000 documents\* | 29 / 158 | 59 / 163 | 506 / 629 |
| Delete 200 / 2,000 documents | 16 / 67 | 19 / 70 | 378 / 403 |
| Delete a case of 20 / 200 | 16 / 24 | 16 / 24 | 366 / 414 |
| Request access | 6.6 / 5.8 | 6.9 / 5.9 | 427 / 395 |
| Approve access | 6.3 / 5.9 | 6.7 / 5.9 | 442 / 402 |
| Create a token | 8.0 / 6.9 | 10 / 8.9 | 393 / 356 |
| Revoke a token | 9.0 / 8.4 | 8.8 / 9.5 | 439 / 391 |
| Change the policy | 9.2 / 8.7 | 10 / 8.9 | 425 / 418 |
| `tenbridge --help` | | | 197 / 171 |

\* With all processes on two cores. The SDK's client is new, so it sends a small batch first ([sdk.md](../docs/reference/sdk.md#bulk-writes)).

Nearly all of a command's time is Python's start-up and imports. For many requests, use the SDK, `search-batch`,
`load` or `delete --ids-file`.

## With a transformer

```sh
python -m benchmarks.operations --documents 1000 --pretrained sentence-transformers/all-MiniLM-L6-v2 \
    --requests 'k=|identifier|batch|put 70'
```

Median milliseconds for **100 / 1,000 documents**, with all processes on two cores and no GPU.

| Operation | HTTP | SDK | CLI |
|---|---:|---:|---:|
| Search, k = 10 | 25 / 28 | 26 / 32 | 477 / 584 |
| Search with an identifier | 20 / 23 | 20 / 24 | 488 / 476 |
| Batch of 6 searches | 85 / 84 | 87 / 87 | 538 / 603 |
| Put 70 words | 134 / 109 | 111 / 135 | 508 / 597 |
| Load all documents | | 8,300 / 79,000 | |

## Console and retriever

Measured with four small sites, by scripts that are not part of `benchmarks`.

| Operation | Milliseconds |
|---|---:|
| First load of the console (3 loads) | 160 to 900 |
| Console search with 100 hits, until the first is shown (1 run) | 54 |
| LangChain retriever, k = 4 / 500 (medians of 30) | 2.3 / 10.5 |

## Long operations

Seconds, through the SDK or the local launcher unless a command is named. One client searches up to 50 times a second
meanwhile, without retries.

| Operation | 10,000 | 100,000 | Failed searches |
|---|---:|---:|---|
| Load all documents | 0.3 | 2.8 | None |
| Round, until committed | 4.1 | 6.1 | None |
| Its rollout, until active | 2.8 | 4.6 | None |
| `tenbridge round --wait`: a second round and rollout | 17.5 | 10.9 | None |
| `tenbridge rollback 1 --wait`, with the retired index still on disk | 0.9 | 0.6 | None |
| Download 17 MB of weights | 0.07 | 0.07 | None |
| Kill and restart a node, until healthy | 3.1 | 5.6 | None |
| Replace a node with an empty one (snapshot transfer), until healthy | 2.4 | 3.0 | None |
| Kill and restart all nodes of the site, until healthy | 3.1 | 6.0 | While it is down |
| Backup of 24 / 81 MB | 0.7 | 2.3 | None |
| Restore into a site that lacks nothing | 0.4 | 2.7 | None |
| Restore into a site that lacks everything | 0.7 | 5.5 | None |
| Restore from nothing, until healthy | 16.3 | 8.7 | While it is down |
| Erasure with nothing deleted | 0.02 | 0.02 | None |
| Erasure after deleting 1% | 1.1 | 3.7 | None |

Rollouts and restores from nothing embed every document again, and that work is slowed on purpose while the machine is
busy. Their times therefore follow the other load more than the size: in another run with 10,000 documents,
`round --wait` took 3.8 s.
