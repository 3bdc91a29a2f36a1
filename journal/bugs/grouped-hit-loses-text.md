# A grouped hit lost its text and metadata

Found by the independent test of the fixes to the core. It was a regression from 651e3a0, and was never released.

**Symptom.** With `group_by`, an identifier and more than 4 MiB of identifier hits, a hit had `text=""` and only its `case_id`, in 6 of 6 searches.

**Cause.** A node reduces each further hit of a case to its `case_id`. All lists of a reply share one map of documents. If another list needed the
whole document but had used up its room, the gateway took the reduced record for the document.

**Fix.** The gateway recognizes a reduced record by its empty `id`. Unless it drops the hit as a repeated case, the document counts as omitted, and the
query is repeated as bulk. The check is the same for both lists, for every query of a batch and for foreign hits.
Removing the reduction was rejected, because it would bring back the false `limit_exceeded`.

**Result.** The reproduction has no wrong hit in its 12 requests.

**Cost.** One repetition of such a search. The protocol is unchanged.

**Test.** `test_grouped_identifier_hits_beyond_the_reply_limit_keep_their_documents` in `tests/search/test_response_limit.py`.
