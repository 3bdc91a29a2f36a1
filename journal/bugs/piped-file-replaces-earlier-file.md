# A piped text file replaced the one before it

**Found by** a tester, with `load --format text <(pdftotext FILE -)` in a loop.

**Cause.** Only `-` was refused. Every other pipe has a path such as `/dev/fd/63`, which identified all of them as one file.

**Fix.** A text file must be a regular file that is not named through a descriptor. `/dev/stdin` is refused also when it is redirected from a file.

**Rejected.** An id from the content would make each edit a new, shared document.

**Cost.** None. **Test:** `tests/loading/test_text_files.py::test_pipe_or_descriptor_is_no_text_file`.
