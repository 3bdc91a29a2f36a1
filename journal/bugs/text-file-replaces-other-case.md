# Text files with one name lost their case or each other

**Found by** an independent test with realistic exports, and an independent test of the clients. The second `notes.txt`
lost the case of its path. `--replace-cases` or equal text let a file replace that of another case.

**Cause.** The qualified id always became the case, and stored cases were never compared.

**Fix.** The path's case stays. A file replaces only a document of its own case, and a rejected file gives its id back.

**Cost:** none. **Test:** `tests/loading/test_case_replacement.py`.
