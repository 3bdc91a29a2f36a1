# Work that was bounded by a count

**Problem.** Several stalls had one cause: a limit counted rows, documents or requests, but the cost followed bytes, chunks or pairs
([puts](bugs/puts-are-paced-by-count.md), [pairs](bugs/pairs-stall-replicas.md), [metadata](bugs/nested-metadata-stalls-gateway.md)). So we read the
document commands of the shard log, and the lookups' pages and replies, for that mistake, and ran each suspect at ten or more times its usual size.
Watches and moves have their own pages.

One site had three nodes and one shard, under `prlimit --data=8000000000` and `timeout 900`. Another user sent a search and a small put every 20 ms. These are single runs on a
shared machine with a load average of 60 to 120. No search or put failed, and no node exceeded 431 MiB. A *long* document has 250 KB.

| Request | Its duration, s | Slowest search, s | Slowest put, s | Change |
|---|---|---|---|---|
| None | | 0.03 / 0.02 | 0.03 / 0.01 | |
| Pairs for 512 long documents | 0.4 / 0.2 | **0.32** / 0.02 | 0.36 / 0.03 | Level 2: the leader hashes the texts in a thread, and logs the hashes |
| Short texts over those | 1.0 / 0.4 | **0.65** / 0.47 | 1.30 / 0.54 | A pair has the old text's hash, so the text is not read |
| Listing of 512 long `ID#N` | 0.1 / 0.1 | 0.07 / 0.04 | 0.07 / 0.04 | The reads yield every 2 ms |
| Their case's lookup | 0.3 / 0.2 | 0.02 / 0.02 | 0.06 / 0.07 | |
| Reading them by id | 0.0 / 0.0 | 0.02 / 0.02 | 0.02 / 0.02 | |
| Put of 40 records of 4,096 chunks | 3.8 / 4.0 | 0.05 / 0.06 | 0.07 / 0.09 | |
| Their case's deletion | 3.6 / 5.2 | **0.28** / 0.09 | 0.65 / 0.15 | The entries in flight are limited by their rows too |
| Their deletion by id | 4.9 / 6.0 | 0.08 / 0.12 | 0.15 / 0.17 | |
| `chunk-ids` with 300,000 results | 0.6 / 0.5 | 0.08 / 0.14 | 0.06 / 0.09 | |
| A case deletion that excepts their parent | 3.5 / 4.7 | 0.07 / 0.13 | 0.05 / 0.05 | |
| Deletion of 300,000 ids | 6.3 / 7.5 | 0.09 / 0.10 | **0.44** / 0.11 | A leader has four unapplied deletions instead of 64; any number may await their barriers |
| Lookups of 2,000 escaped values | **413** / 0.2 | 0.13 | 0.13 | Their body may have 8 MiB |
| A share filter beside 4,000 approvals with 15 KB of metadata | 10 / 0.8 | **503 for 5 s** / 0.03 | | Only the filter's fields are indexed. A tester found and measured this one. |

Each cell gives the figure before and after the changes.

## From reading

- A case deletion could put 256 records that had been overwritten since their selection, with 4,096 chunks each, into one entry. Each now gets its own.
- A reply above the frame limit fails only its call, and the largest record fits `max_entry_bytes`. Both had been fixed already.
- The legacy chunks of a record were filtered on the event loop, whatever their number. That now runs in a thread.
- A tester's reading found four more. A listing took one turn per 512 rows even if all were dead, and now skips 65,536 at a time. Ending a document's access requests was quadratic.
  A `case_id` above 512 bytes could be stored, but not deleted or looked up. A gateway with fewer than 4,096 descriptors never evicted a connection, and so could not rotate its audit log.

## What remains

- **Short texts over long ones with pairs** still hold a turn for 0.3 s. A profile shows the three seeks per id, about 0.1 ms each. An entry has at most 1,024 ids.
- **A policy change under a share filter** reads the document of every open request in one entry, and approvals have no limit. Pages would leave an approval readable after
  the filter has hidden its document, unless every read checked the filter too. `test_work_of_a_share_filter_change_does_not_grow_with_the_approvals` is an expected failure.
- **Responses in flight** are limited only by the admitted searches. A tester saw 1.6 GB for 100 responses of 15 MB, and no other user's search failed.
- **`chunk-ids` has no pages.** Its reply fails at the frame limit, about five million short ids of one shard.
- **A case deletion** finishes the pair updates of the whole shard before it answers, those of other users included.
- **A restore's entry of pairs** still reads their texts. The site is closed meanwhile.

The expected failures are in `tests/known_issues/test_unbounded_work.py`.

**Tests.** `tests/node/test_bounded_pages.py`, `test_deletions_wait_for_their_barriers_together_but_not_for_their_turn`, `test_entries_with_pairs_read_no_stored_text`,
`test_lookup_of_the_most_values_may_escape_them` and `test_only_the_filtered_fields_of_requested_documents_are_indexed`.
