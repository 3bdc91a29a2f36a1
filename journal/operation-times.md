# Operation times of release 0.2.0

The basic operations had last been timed on [release 0.1.0](operation-times-0.1.0.md). Since then searches have gained hybrid ranking and durable audit records, and restores a new design.

## The worst gap: a restore that has nothing to do

A first run with 200,000 documents, on a machine with a load average of about 20, showed three operations that were several times slower per document than with 0.1.0.

| Operation | 0.1.0, 100,000 documents | 200,000 documents | Cause | Action |
|---|---|---|---|---|
| Restore into an intact site | 2.7 s | 26.8 s, twice the time of restoring everything | The SDK sizes frames by the measured speed of embedding. A skipped document is not embedded, so the frames stayed at their initial 32 KiB. | The SDK sends no document of a shard that `restore/start` reports as intact, restored or kept: **1.3 and 1.5 s**. `restore/finish` already checks each shard's status again. |
| Erasure after deleting 1% | 3.7 s | 17 to 21 s | 4 to 6 s for the databases, and 13 to 15 s to rebuild the vector segments | None. It runs in the background, and no search failed. |
| Load through the SDK | 2.8 s | 17.4 s; without searches 8.4 and 9.2 s | While searches arrive, puts wait for the indexes ([why](bulk-load-interference.md)) | None |

- Raising the frame size after skipped frames would also help a resumed restore, but the first frame that holds new documents could then take a transformer minutes.
  **A resumed restore therefore still passes its imported documents at about 7,500 per second,** by the rate above.
- The pacing of a load grows with the site. 1M documents on a single node took 277 s during 30 searches/s, on a machine with a load average of about 40.
  That is why the large size below is 300,000.

## Every request

Commit 9d1248aa, CPython 3.11.7, a 32-core AMD EPYC virtual machine. Four clusters ran at once: one of 10,000 documents, and three of 300,000, for the writes, the other requests and the long operations.
The small cluster's first rows ran while the others loaded. Median milliseconds for 10,000/300,000 documents, of at most 15 requests, or 3 commands.

| Operation | HTTP | `Client` | `AsyncClient` | CLI |
|---|---:|---:|---:|---:|
| `--help` | | | | 181/190 |
| Status | 14/12 | 13/11 | 18/13 | 500/416 |
| Consortium | 11/4 | 6/6 | 8/6 | 414/386 |
| Search, k = 10/300 | 13/22 | 13/30 | 12/25 | 404/423 |
| Search, identifier | 11/10 | 14/12 | 14/11 | 492/409 |
| Search, term | 8/9 | 10/12 | 11/12 | 377/411 |
| Search, 1% filter | 9/9 | 7/10 | 8/12 | 404/427 |
| Search, grouped | 6/9 | 9/9 | 23/10 | 385/411 |
| Search, exact | 7/31 | 8/31 | 9/33 | 369/395 |
| Page 2 | 6/8 | 8/12 | 11/14 | 373/408 |
| Page 50 | 7/14 | 9/12 | 9/13 | 378/390 |
| Page 2 of k = 100 | 10/20 | 13/15 | 13/18 | 412/391 |
| Page 50 of k = 100 | 11/17 | 12/18 | 14/21 | 404/429 |
| Grouped page 2 | 7/13 | 9/14 | 13/14 | 398/398 |
| Grouped page 50 | 11/17 | 16/16 | 17/19 | 454/378 |
| Excluded word | 9/8 | 9/9 | 9/11 | 401/352 |
| Excluded phrase | 8/11 | 11/11 | 13/12 | 406/389 |
| 1 name | 9/13 | 9/15 | 8/15 | 370/389 |
| 64 names | 30/47 | 35/46 | 30/48 | 404/403 |
| Export a 1% filter (HTTP: its first page) | 8/25 | 11/104 | 9/125 | 375/636 |
| Screen 1,000 names and accounts | | | | 1,066/1,097 |
| Batch of 6/64 searches | 10/35 | 11/43 | 12/39 | 385/480 |
| Put 70/2,100 words | 12/13 | 13/14 | 13/14 | 604/599 |
| Get 70/2,100 words | 5/4 | 5/5 | 6/6 | 405/359 |
| Delete | 10/9 | 12/9 | 12/11 | 400/415 |
| Put 200/6,000 documents | 33/262 | 72/277 | 72/286 | 700/1,144 |
| Delete 200/6,000 documents | 26/134 | 25/123 | 28/138 | 427/696 |
| Delete a case of 20/600 | 30/53 | 35/54 | 33/57 | 425/430 |
| Request access | 11/12 | 11/13 | 15/13 | 394/419 |
| Approve access | 10/12 | 9/10 | 14/13 | 372/438 |
| Watch an account | 30/34 | 31/37 | 30/42 | 377/509 |
| Watch a name | 38/54 | 39/59 | 38/63 | 383/431 |
| Watch a word of 0.3% | 30/56 | 32/73 | 32/66 | 421/635 |
| List the watches | 8/11 | 9/12 | 7/12 | 387/490 |
| List 1,000 watch events | 13/12 | 13/14 | 14/24 | 446/422 |
| Delete a watch | 8/8 | 9/11 | 12/9 | 490/560 |
| Send feedback | 13/10 | 13/12 | 17/12 | 427/492 |
| Create a token | 20/14 | 22/16 | 21/17 | 429/460 |
| Revoke a token | 11/10 | 10/12 | 13/10 | 451/375 |
| Change the policy | 15/16 | 36/16 | 43/28 | 426/417 |
| List 10,000 records | 44/33 | 45/39 | 49/35 | |
| List all records | | 58/1,084 | 71/1,158 | 472/1,385 |
| Load 30 PDF, DOCX and e-mail files | | | | 1,301/1,091 |
| Member's search | 10/16 | 9/9 | 9/11 | 439/401 |
| Member's search, 50% shared | 10/12 | 10/12 | 17/15 | 475/399 |
| Member's search, 1% shared | 10/15 | 10/10 | 9/14 | 376/434 |
| Member's search, new filter | 8/11 | 9/12 | 12/10 | 416/402 |
| Change a share filter | 141/84 | 126/68 | 82/76 | 474/532 |

A small search, put or delete takes 9 to 13 ms, against 3 to 8 ms with 0.1.0. The machines differ, and we did not attribute the rest; each request now waits for its audit record.

| Long operation, with up to 50 searches/s | Seconds | Slowest search, ms |
|---|---:|---:|
| Load through the SDK | 0.45/26.3 (23.3 and 23.8 in the other clusters) | 56/81 |
| Round | 5.1/7.9 | 50/33 |
| Rollout | 1.6/23.5 | 32/43 |
| `tenbridge rollback 1 --wait` | 1.0/1.1 | 32/34 |
| `tenbridge round --wait` | 7.1/34.9 | 29/43 |
| Kill and restart a node | 4.4/4.4 | 27/19 |
| Kill and restart all nodes | 4.4/4.8 | Site down |
| Backup | 1.1/5.2 | 19/83 |
| Erasure, nothing deleted | 0.05/0.05 | 13/11 |
| Erasure, 1% deleted | 2.5/36.0 | 33/46 |
| Restore, nothing missing | 0.4/1.6 | 11/23 |
| Replace a node, until healthy | 2.6/4.8 | 22/21 |
| Restore from nothing, until healthy | 5.3/13.4 | Site down |
| Restore, all missing | 1.3/15.3 | Site empty |

## Every interface with 10,000 / 1M documents

Commit 9bd1d550 with `--replicas 1`, one run each at a load average of about 20. Median milliseconds of 15 requests, or of 3 for the CLI and the console. Over HTTP, an export is only its first page.

| Operation | HTTP | `Client` | `AsyncClient` | CLI | Console |
|---|---:|---:|---:|---:|---:|
| Search, page 2 | 6/14 | 7/15 | 7/16 | 648/579 | 32/42 |
| Search, page 50 | 6/18 | 7/19 | 8/22 | 593/614 | 72/81 |
| Search, excluded phrase | 9/8 | 8/9 | 9/9 | 637/591 | 65/67 |
| Search, 1 name | 6/14 | 7/13 | 8/14 | 605/591 | 57/58 |
| Search, 64 names | 28/104 | 26/102 | 28/108 | 618/760 | 107/196 |
| Export a 1% filter | 6/30 | 8/426 | 9/473 | 692/1,763 | 19/693 |
| Screen 1,000 names and accounts |  |  |  | 1,298/3,576 |  |
| Watch an account | 16/18 | 17/19 | 18/20 | 624/612 | 43/35 |
| Watch a name | 21/29 | 20/29 | 20/29 | 545/667 | 37/56 |
| Watch a word of 0.3% | 22/88 | 24/88 | 21/89 | 748/720 | 57/131 |
| List the watches | 6/5 | 7/6 | 7/7 | 709/589 | 90/87 |
| List 1,000 watch events | 9/10 | 11/12 | 13/14 | 641/581 | 91/79 |
| Delete a watch | 5/5 | 6/5 | 6/6 | 609/622 | 52/52 |
| Send feedback | 5/5 | 5/5 | 6/6 | 568/590 | 23/20 |
| List 10,000 records | 24/20 | 29/26 | 36/26 |  |  |
| List all records |  | 40/2,494 | 42/2,848 | 558/3,593 |  |
| Load 30 PDF, DOCX and e-mails |  |  |  | 1,398/1,294 |  |
| Member's search | 6/7 | 8/7 | 8/8 | 578/577 | 65/66 |
| Member's search, 50% shared | 7/8 | 7/9 | 8/10 | 634/572 | 63/54 |
| Member's search, 1% shared | 7/8 | 8/8 | 8/9 | 551/578 | 54/72 |
| Member's search, new filter | 8/18 | 14/19 | 11/19 | 608/677 | 52/66 |
| Change a share filter | 22/40 | 40/34 | 26/34 | 555/647 |  |

The worst gap was in the console, which had not been timed beyond its second page. Page 50 took 830 ms against 61 for page 2, and the run did not reach page 50 of 100 hits within its time limit.
Each page rebuilt all earlier hits, which also lost their feedback marks. Keeping the items, and laying out only those in view, gave 61 ms in the next run. The two changes were not timed apart.

The next was the CLI's export of 10,000 hits, 1.2 s beyond its start-up against the SDK's 0.4 s. A faster escaping pattern saves 0.23 s in isolation, but the whole command then took 1,711 ms, which is within the noise.

## Earlier runs with 10,000 / 1M documents

Median milliseconds of earlier commits with `--replicas 1`, on a machine with a load average of 40 to 50.

### Sharing and listing

| Operation | HTTP | SDK | CLI |
|---|---:|---:|---:|
| Another member's search | 8.2 / 10 | 7.2 / 12 | 730 / 770 |
| ... under a share filter that passes 50% | 11 / 6.6 | 7.2 / 8.2 | 680 / 750 |
| ... that passes 1% | 7.8 / 13 | 7.1 / 11 | 720 / 760 |
| ... the first under a new filter | 8.4 / 17 | 9.0 / 15 | 740 / 750 |
| Change a share filter | 26 / 27 | 31 / 34 | 720 / 760 |
| List a page of 10,000 records | 30 / 22 | 32 / 27 | |
| List all records, once | | 50 / 2,800 | 710 / 3,500 |

### Pages, names and export

With `--requests 'page|exclu|name|export'`, after the vector index was built:

| Operation | HTTP | SDK | CLI |
|---|---:|---:|---:|
| Page 2 | 10 / 14 | 10 / 14 | 736 / 703 |
| Page 50 | 11 / 16 | 14 / 17 | 597 / 684 |
| Page 2, k = 100 | 10 / 18 | 13 / 18 | 809 / 763 |
| Page 50, k = 100 | 14 / 21 | 14 / 23 | 727 / 833 |
| Page 50, grouped | 13 / 28 | 13 / 30 | 706 / 709 |
| An excluded phrase | 10 / 8 | 12 / 9 | 572 / 603 |
| One name | 12 / 12 | 14 / 13 | 583 / 552 |
| 64 names | 19 / 83 | 19 / 82 | 567 / 708 |
| All 100 / 10,000 hits of a filter | | 7 / 364 | 423 / 1,598 |

A page without a condition takes about 7 ms of CPU per million documents of a site. In the console, a further page takes 70 to 105 ms, and an export of 3,856 hits 0.3 s.

### Watches and feedback

With `--requests 'watch|feedback'`:

| Operation | HTTP | SDK | CLI |
|---|---:|---:|---:|
| Watch an account | 35 / 36 | 28 / 40 | 730 / 760 |
| Watch a name | 35 / 43 | 40 / 52 | 790 / 1,390 |
| Watch a word that 0.3% hold | 28 / 119 | 32 / 124 | 840 / 790 |
| List 105 watches | 6.2 / 6.2 | 14 / 11 | 800 / 710 |
| List 1,000 events | 13 / 11 | 14 / 17 | 480, in a later run with 10,000 |
| Delete a watch | 5.9 / 14 | 8.7 / 15 | 630 / 470 |
| Send feedback | 8.6 / 11 | 6.4 / 12 | 650 / 560 |

A creation waits for every bank's existing matches. [watches.md](../docs/how-to/watches.md#cost) has the cost of polls.
