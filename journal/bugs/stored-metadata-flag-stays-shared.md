# Documents with a true `metadata.private` stayed shared after the upgrade

**Found by** a review of the changelog against the promises.

**Cause.** Release 0.2.0 refuses such a put unless it has a flag, but left the stored ones to the operator, who had no way to list them.

**Fix.** `upgrade finalize` finds them in the term index, and [makes their rows private](finalisation-deletes-legacy-chunks.md). Legacy chunks keep their ids and marks.
It reports the count. Rows that 0.2.0 saved have an explicit `private=false`, and are left alone.

**Rejected.** Masking them in every search would put a condition on the hot path, and `get` would show another flag than a search obeys. A background job would write to a shard in the middle of a restore.

**Limits.** They stay shared until the finalisation. A restored row cannot be told from a legacy one, so a deliberately shared one becomes private too; put it again.
The name is found as `private`, `Private` or `PRIVATE`. A table or fragment that an earlier release stored as text has no flag to find; loading its source again replaces or refuses it.

**Cost.** One index lookup per shard with legacy rows, and one barrier per 256 documents. It adds the level 2 method `apply_legacy_flags`.

**Test:** `tests/formats/test_legacy_rows.py::test_finalisation_hides_the_documents_with_a_flag_in_their_metadata`.
