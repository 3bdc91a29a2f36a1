# An overwritten hit failed a search that had enough coverage

**Found by** the independent test of the core. While a search waited for a silent, dispensable site, one of its own site's hits was
overwritten. The search got 503 `timeout` instead of a partial answer: 6 of 6 times.

**Cause.** The gateway fetched the own hits' documents only after the merge, which was at the deadline. The row was dead by then, and no
time was left to repeat the query.

**Fix.** A batch that is still open after 250 ms fetches the documents of all own hits as soon as its site has replied. If a row is dead
already, it repeats the scan at that site only, with the documents in the reply, while it keeps waiting for the others.

| Option | Judgement |
|---|---|
| Drop the dead hit | Omits a document that matched throughout |
| Never defer the documents | Every search would read k documents, of which few survive the merge |
| Restart the whole batch early | Takes time from a slow site that the search needs |

**Second fix.** The prefetch continues beyond one reply's 4 MiB, up to the response limit. A node whose scan took more than 250 ms sends the
documents from its snapshot. Starting a second scan whenever the own site is slow was rejected, because it doubles an overload.

**Cost.** A batch slower than 250 ms reads up to k documents per query.

**Test.** `test_own_hit_that_changes_during_the_wait_for_a_site_repeats_no_query`, `test_slow_scan_does_not_defer_its_documents` and
`test_documents_beyond_one_reply_are_fetched_during_the_wait_for_a_slow_site`.

**Third fix.** The hits of a fast node had no documents while their site waited for a slow node. After a quarter of its timeout, the routing
node now repeats the fast scans with their documents, and does not wait for those repetitions. An earlier reply leaves time for a second search.
Keeping the first scan's database snapshot was rejected, because it would keep deleted text. The cost is one more scan, only in slow searches
of the own site, and only of shards that answered within 250 ms.

**Test.** `tests/search/test_slow_node.py` and `test_hits_get_their_documents_while_the_site_waits_for_a_slow_node`. They replace an expected
failure that scripted a late site reply without documents, which nodes no longer send.
