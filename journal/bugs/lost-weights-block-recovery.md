# Lost retired weights blocked every takeover, and every joining bank

**Found by** the independent test of the operator's tools, as two bugs.

**Symptom.** After a restore from backups of different times, no coordinator could lead. After any restore of the whole consortium,
no bank could join.

**Cause.** Backups omit retired weights, and a manifest could be stored at a site only with its weights. Both the takeover and the
repair of a site retried for ever.

**Fix.** The manifest of an existing version is stored alone if no source delivers its weights. Nodes keep asking for them. New
versions still need their weights at a majority. If a site that is restored later brings a newer active version, the leader repeats
its takeover to recover that site's manifests.

**Rejected.** Dropping such versions from the list: their weights may only be unreachable, and their numbers must stay used.

**Cost.** A bank can join before it holds the weights of a retired version that no source delivers at that time.

**Tests.** The first three in `tests/coordinator/test_recovery.py`.
