# A sole replica lost the tail of its log silently

**Found by** a review of the known limits, and reproduced by an independent test.

**How it showed.** After one flipped bit, or a cut at a record boundary, 20 documents were gone and a deleted one was back. The site stayed open.

**Cause.** A damaged tail looked like a torn write.

**Fix.** The log is compared with `log.synced`. A sole replica that has lost entries starts a generation, which closes the site before the shard serves. The writes themselves had no other copy.

**Options.** Refusing to start would leave no way to restore into the surviving data. The first fix did not fsync `log.synced`, so after a power loss it missed damage to the last seconds' entries. With peers, such a disk equals one old disk, which they repair; so only a sole replica fsyncs it.

**Cost.** A sole replica makes two fsyncs per group commit instead of one. The time was not measured.

**Test.** `test_only_replica_with_a_damaged_tail_closes_the_site` in `tests/backup/test_generations.py`, and `tests/replication/test_synced_position.py`.
