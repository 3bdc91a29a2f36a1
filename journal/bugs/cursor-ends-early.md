# A cursor ended long before 110,000 hits

**Found by** two testers.

**Symptom.** `limit_exceeded` after 18,000 cases whose ids are UUIDs, 6,000 whose ids are 19-digit integers, or 56,000 holders of an identifier.
`group_by` also failed over one large case whose id is a date or such an integer.

**Cause.** The limit of 896 KiB assumed 8 bytes per hit, but a cursor held whole case ids, and each holder twice. The term index could not exclude
a date or a large integer, because other cases can share its key, so each page read their documents again.

**Fix.**

- A cursor may have 7 MiB, which no longer count toward a search's 1 MiB.
- Once the consortium has level 2, a case that is no integer or date takes the 13 bytes of its two keys in the term index.
- A double groups by its decimal digits, as it is deleted, so the key of any integer proves its case.
- A date in `case_id` gets an [exact key](spellings-collide-in-filters.md). Segments of 0.2.0 lack it until they are built again.

**Rejected.** A gated field for the keys raised the encoding of every search request from 0.5 to 5 µs, so they travel as a marked element of `ListedHits.cases`.
Storing a holder once would save 8 bytes, and gateways of 0.2.0 could not read it.

**Cost.** The last pages of such a list send up to a few MiB each way. Until the consortium's finalisation, a case takes its id's length,
which allows about 110,000 UUIDs. A gateway of 0.2.0 refuses a cursor above its own limit.

**Tests.** `tests/search/test_long_cursors.py`, and `test_case_with_an_ambiguous_key_is_excluded`.
