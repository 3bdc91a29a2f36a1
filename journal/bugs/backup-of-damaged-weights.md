# A backup that verified could not be restored

**Found by** the independent test of the operator's tools.

**Symptom.** With one flipped bit in one node's weights, `backup create` and `backup verify` succeeded, and
`cluster restore` failed although all documents were intact.

**Cause.** The gateway copied unverified chunks, and the frame's checksum covered the damaged bytes. The restore made the
first comparison with the digest, and aborted.

**Fix.** A node verifies, and if needed replaces, the file before it serves it for a backup. `create` and `verify` hash the
weights in the backup. Both kinds of restore accept damaged weights, so that backups that already have them are usable:
the nodes download the weights instead.

**Rejected.** Failing `verify_backup` for every caller: it would have blocked the restore of documents into a running site,
which reads no weights. Verifying before every `read_model`: other readers check the digest themselves, and two nodes
that repair a file could wait for each other.

**Cost.** One more hash at the node and at the client. `ReadModelRequest` has a new optional field.

**Tests.** The two backup tests in `tests/process/test_damaged_weights.py`.
