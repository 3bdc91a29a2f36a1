# `--replace-cases` deleted the copies of rejected input

**Found by** an independent test of the clients, and an independent test with realistic exports. An unread file's rows
were deleted. So was a rejected private row that had changed its case, and the corrected load then shared it. A dry run
counted moved rows as deletions.

**Cause.** Every unread file was taken for a case of its own, and a deletion kept only the saved ids of its own batch of
cases.

**Fix.** An unread file, or a rejected row without an id, keeps all cases. The loader lists the stored documents of each
case through the new `/v1/case-documents`, and keeps those of any row of the input. A gzip file of 0 bytes stops the
load.

**Options and limits.** Sending all rejected ids with every deletion needs no route, but is quadratic and leaves the dry
run wrong.

**Cost:** the leaders read every document of the replaced cases. One new route and method. **Test:**
`tests/loading/test_case_replacement.py`.
