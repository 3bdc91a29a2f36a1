# A bank that first starts after the upgrade is closed (open)

**Found by** an independent test of the recovery from lost data.

**Symptom.** A founding bank first started after the others had been upgraded. It closed with "shard 0 lost every copy", and had
the strictest policy.

**Cause.** A record of an earlier release does not say which sites have run, so all its members count. This is a regression from
the fix for [emptied sites](emptied-site-counts-as-covered.md).

**Fix.** None is safe. A member that never started and one that lost every disk both have empty disks, and the record of the earlier
release is the same for both. Opening the first would also count the second as covered, which gives wrong answers.
The registry's checkpoint of that release names no site besides the record's members. A manifest's contributors prove that a site has run, but a site
that is absent from them can have held documents too.

**Proof.** Take two histories under 4c9f90c, without rounds or searches. In one, a member never starts. In the other it starts, saves documents, and loses
the disks of its nodes and gateways. That release's coordinator keeps site reports in memory; its checkpoint holds only the record, the build's start time
and the skipped versions. No stored field tells the histories apart, so the upgraded code must decide both alike. In the second, an open site would count as
covered without its documents, and under the default policy.

**Expected failure.** `test_record_of_an_earlier_release_does_not_count_an_unstarted_member_as_initialized` in
`tests/known_issues/test_recovery.py`. It shows the cause, without an upgrade.
