# A padded case misses its CSV rows

**Found by** an independent test of the [fix for padded ids](padded-ids-merge-or-miss.md).

**Symptom.** A padded case was loaded from CSV, and then from JSON Lines with `--replace-cases` and one row less. That row
stayed, also after `delete --case` with the padded spelling. All commands exited with 0.

**Cause.** CSV drops the padding and JSON Lines keeps it, so there are two cases. `delete` names the other one only if the
given one is empty.

**Fix.** Both commands [list a case in any padding](padded-ids-merge-or-miss.md). If documents remain in another one,
they name it and exit with 1.

**Options.** Deleting those documents would be a guess, since the API keeps the two cases apart. Rejecting the input's rows
would leave a row shared that has become private, and need a listing of every case in every load.

**Cost:** no further request. **Test:** `test_replacement_names_the_case_with_other_padding` and the deletions in
`tests/loading/test_spellings.py`.
