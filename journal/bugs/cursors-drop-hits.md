# Cursors dropped and repeated hits

**Found by** testers, in five ways. `screen` cleared a customer whose note was edited between two pages. A site that missed one page, or that released the filtered field
after it, lost its best hits. With `group_by`, a record that changed its case was listed twice, and so were the hits of a site that released or withdrew `case_id`.

**Cause.** A cursor excludes the listed hits, which is right under every change. A second rule kept pages in score order: an unlisted hit above the previous page's last score
counted as new, and was dropped. An edit, a policy change and a returning site all produce old hits there. Grouped hits were remembered only by their case, or only by
their record, and the site compared whichever kind its present policy selected.

**Fix.** The second rule is deleted, with its refill loop and scoring digest. A grouped hit is remembered by its case, its record and its own id, and a grouping site excludes a chunk by
either hash. Nodes no longer report a scan as exhaustive, so the gateways of a bank at 0.2.0 stop dropping an upgraded bank's hits too.

**Rejected.** Keeping the rule for sites whose policy revision is unchanged and that answered every page: edits still defeat it.

**Cost.** A document that is written between pages appears out of score order, and a fast writer prolongs a list, at worst until the cursor's limit. A grouped cursor grows by 6 bytes per hit
with a case, and by 6 more if the hit is a later chunk. By arithmetic, a list of cases with UUIDs then ends after about 15,000 cases instead of 18,000. No message changes.

**Tests.** `tests/search/test_paging.py::test_writes_between_pages_neither_repeat_nor_drop_hits` replaces a test that required the dropping. It still requires full pages, no repetition and the order of the unchanged
hits. `tests/terms/test_paging_and_screening.py` has the policy changes and the moved records.
