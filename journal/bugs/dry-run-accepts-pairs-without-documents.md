# A dry run accepted training pairs without a document, and CSV stores a quoted CRLF as LF (partly open)

**Found by** a trial of the loader, which recorded both without a fix.

**Pairs.** Only the gateway's write checked the document. A dry run now reads the ids, and rejects the same lines, at the cost of one lookup per batch.
**Test:** `tests/loading/test_load_command.py::test_dry_run_rejects_the_pairs_that_a_load_rejects`.

**CRLF (open, not attempted).** The reader translates all line endings before it splits records. Keeping the CR changes no word and no match, but would change the text of every such stored row at its next load.
That removes the row's training pairs, and rejects a numbered row as other content. JSON Lines, Parquet and XLSX keep the CR.
**Test:** `tests/known_issues/test_loading.py::test_quoted_carriage_return_is_stored`, an expected failure.
