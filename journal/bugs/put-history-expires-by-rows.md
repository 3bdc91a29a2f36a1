# The put history was bounded by rows

**Found by** two testers, by reading, and shown by a test.

**How it showed.** A shard kept an overwritten version for 131,072 further rows. A bulk load of new documents passes that in seconds, so a watch that was catching up lost the event of a renewed match.
And one id of 256 KiB that was put again and again could hold 32 GiB per replica.

**Fix.** From feature level 2 on, the history ends after 512 MiB of later overwrites, counted in 16 periods. New documents cost it only 64 bytes per put.

**Rejected.** Measuring the replaced records, which would read them in the event loop. Their successors' sizes count instead, so shortening a site's documents can retain as much as they took before.

**Cost.** A reload of short documents keeps up to 512 MiB per shard until the next erasure pass, instead of about 64 MiB. Each put writes one more small value.

**Still open.** A watch that is delayed during more overwrites than that misjudges an old match. Any bound has this effect.

**Tests.** `test_restart_is_found_after_many_further_rows` and `test_retained_versions_are_bounded_by_their_bytes_from_level_2_on`.
