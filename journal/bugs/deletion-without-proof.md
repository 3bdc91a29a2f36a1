# A truncated export or a list of ids deleted saved documents

**Found by** a tester who followed the manual, and by a review of the known issues.

**Symptom.** `--replace-cases` deleted the shared rows that a truncated file lacked. The manual's reconciliation, `list | comm | delete`, deleted every text file,
and every note if the source's list of ids had CRLF. All exited with 0.

**Cause.** Absence from the input counted as proof of a deletion. `comm` also compared bytes, whereas `load` derives and normalises ids.

**Fix.** No document is deleted without `--expect-rows`. `load --reconcile LISTING` replaces the pipeline: the reader that created the ids compares them, so line endings, quoting and
derived ids cannot differ. It keeps text files, and deletes nothing after a rejection. A CSV file that ends inside an id or a case without a line break is refused, because
`K12` cut to `K1` has the right row count and replaces another case.

**Rejected.**

- Trusting gzip, Parquet and XLSX trailers, as before. `export | gzip` writes a valid trailer after the export has failed.
- `tr -d '\r'` and a filter for file ids in the pipeline. Quotes, padding, `901.0` and a truncated list would remain.
- Omitting files from `list`. Every stored id must be listed.

**Cost.** A job that deletes needs the exporting system's row count. Without it, `--replace-cases` lists its cases twice. A script that keeps the former pipeline keeps its faults,
because `delete` cannot know how its ids were chosen; the changelog says to replace it.

**Tests:** `tests/loading/test_reconciliation.py`, `test_case_replacement.py` and `test_listing.py::test_reconciliation_deletes_only_the_rows_that_the_export_lacks`.
