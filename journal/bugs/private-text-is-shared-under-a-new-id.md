# A renamed private file, or a private row with a new id, was shared

**Found by** an earlier trial of the loader, and listed as a known issue.

**Cause.** A row without a flag inherits it by id. New rows were compared with private documents only within their case.

**Fix.** If the site holds private documents, the unflagged rows are compared with all private records that the input lacks (`loading/private_copies.py`). A new row is rejected if its text starts with
such a record's first chunk, or if it is a file below a directory from which a private file has vanished. The second rule needs no similarity, so it covers a file that is renamed and edited.
The listing gained `private_only`, so that the check does not transfer the ids of all shared records. It is skipped under the policy's `default_private`, where it would read the whole site to protect nothing.

**Rejected.**

- Refusing every new row without a flag at a site with private documents. It is the only complete rule, but stops the ordinary load of an export without that column.
- The case check's 45-character prefix for the whole site, or a similarity score: form letters agree in both.

**Open.** A table row whose id and the start of whose text both change has the same evidence as an unrelated row, so only the first rejected option could stop it
(`tests/known_issues/test_loading.py::test_private_row_with_a_new_id_and_a_new_text_is_not_shared`).

**Cost.** A load with unflagged rows reads the first chunk of each private record that it lacks: with 50,000 of them, a dry run of one row took 1.7 to 2.0 s instead of 0.4 to 0.5 s (three runs each).
A directory that is emptied after each load needs `--default-flag` once it has held a private file.

**Tests:** `tests/loading/test_private_copies.py`.
