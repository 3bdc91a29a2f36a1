# After a restore at new addresses, the former hosts answered other banks

**Found by** an independent test of the operator's tools.

**How it showed.** A site was restored from nothing on new hosts and reopened. The former hosts started again. A bank that still had the
former consortium file found documents that were since deleted or made private, even if it was blocked.

**Cause.** Generations were compared only among a site's nodes, and the former hosts agree with each other.

**Options.** Revoking the former certificates takes effect only with the new consortium file. Announcing the restore to the former
addresses leaves an interval after their start, and fails across a partition. Signing the restore's generation into the record would
exclude a site for good once it lost its `generation` files.

**Fix.** Every closure moves the policy's revision to the present time. The coordinator signs each site's highest such revision into
the rollout record. A gateway sends it with each search and each read of an access request, and a node with a lower revision refuses.
A search that learns of a newer record from any site starts again. A shard 0 with a lower revision closes before it adopts the record,
which also brings a site with a slow clock up to that revision. Reopening a restored site waits until its record has the revision.

**Cost.** A field in the record, the progress report and two requests. The other members learn when a site last closed. A site that
was restored from nothing cannot be reopened until a coordinator reaches it.

**Still open.** A bank that has neither the new file nor the new record, and hears only from banks that lack the record too, cannot
tell the former hosts from the site: no message that it receives differs.

**Tests.** `tests/backup/test_outdated_state.py`. The case in which the other bank was down throughout is the expected failure.
