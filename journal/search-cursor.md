# The search cursor

**Problem.** A search returned at most 1,000 hits, so nobody could list a case. A cursor must list every hit once, although scores tie, documents change between pages,
each replica has another approximate index, a site may miss a page, and two CPUs or gateways may round a score differently. It must not slow a plain search, which is also
page 1, and must not send other banks a score: the k-th score of the merge tells them what the asking bank holds.

| Option | Why not |
|---|---|
| An offset: ask for `page * k`, and skip | A write shifts every later hit. The cost grows as that of k: 1 ms at 10, and 21 ms at 1,000 (docs/reference/ranking.md). |
| One position (score, site, id) | It is the score floor that must not be sent, and it skips the hits of a site that missed a page |
| One position per site | A hit that page 1's approximate search missed is above the position for ever. A tie is repeated or lost whole if a score moves by one ulp. A listed document that is overwritten with a lower score is listed again. `group_by` needs the listed cases anyway. |
| The same, with exact pages and page 1's ids | Complete, but each page scans every vector at 40 sites, and the hybrid scan's bounds do not hold below a ceiling |
| A row watermark per shard | An overwrite with the same text loses the document. Row numbers reveal a site's volume of writes, so they would need encryption. |
| Buffered hits at the gateway | State at one process, and stale after a delete |
| **The listed hits themselves** | The cursor grows |

These were rejected by reasoning, and none was built. With the listed hits, a page is the plain search over the other rows. Nothing depends on a score, an earlier page's recall or
the replica, and the native scan is unchanged. The price is 8 bytes per hit, and a limit of about 110,000 hits, which fit the 1 MiB of a request. With 48-bit hashes, the chance that a list of that size
loses a hit to a collision is about 2 in 100,000.

A site learns which of its hits were listed, as under any per-site position. Nothing cheaper than an offset avoids that.

## Finding the listed rows

The id table is keyed by Python's hash, which differs by process, and ids are too long for a cursor. So a node hashes the id of every candidate row, without the GIL.
That is linear in the candidates, but equal on page 2 and page 50, and it also removes a record's other chunks. Cases are removed through the term index, by their ids.

## Order

The first design listed a newly written document on the next page, whatever its score. Pages were then out of order under writes, and a writer of good matches could keep a list from ending.
The gateway cannot tell a new document from one that an approximate search has missed. So a reply says whether its scan was exhaustive, and the gateway skips the better hits of
only those sites, if the query vector is unchanged. It repeats the page with a larger limit if that leaves fewer than k. Timestamps of rows would cover large sites too, but need clocks.

That rule [dropped old hits](bugs/cursors-drop-hits.md), and is gone again.
