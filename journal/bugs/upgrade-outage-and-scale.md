# An upgrade is an outage, and the scale goals are not shown (open)

**Found by** a review of the known limits.

**Symptom.** All banks must stop and upgrade together. The p99 goal of 100 ms at 3,000 queries/s is missed, and 400M documents
have run only with release 0.1.0.

**Cause.** A process speaks one version of the wire protocol. The scale runs need separate machines.

**Fix.** None was tried.

**Expected failure.** None: the first needs an installed earlier release, and the others need those machines.
