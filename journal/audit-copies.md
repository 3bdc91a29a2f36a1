# Another node holds a copy of each audit file

**Problem.** A review of the known limits found that one lost disk loses all unarchived audit records of its process: up to two days' worth with a daily archive.
Every other saved item survives one lost disk.

## Options

| Option | Verdict |
|---|---|
| Put the records into a shard's log | Not built. Each search would wait for a commit, and a site without a majority could not record a revocation or a refusal. |
| Wait for the peer's acknowledgement of each block | Not built. A paused holder would delay its owner's searches until a failover. It would cover only the block in transit. |
| Copy the files once a second | Loses the last second, which is when a crash is most likely to matter |
| **Send each block after its sync, before the responses that it releases, without a wait** | Chosen |
| Two copies | Not built: three times the disk space, for a second loss that an archive covers |
| The owner fetches its lost files and continues the chain | Not built. Its start would wait for peers and gigabytes, and a removed node never starts. |

## Design

A copy is a prefix of one file, named by the number and digest of the file's first block, since a new disk starts at number 0 again. The holder writes the blocks to the page cache [within 0.1 s](audit-block-cost.md),
and syncs when the owner checks the copy's size, twice a second. Every 5 s the owner lists its copies at all nodes. From those lists alone it decides to fill a gap, to choose another holder, or to release a copy.

The holder deletes only what the owner proves to have: a release carries the length and SHA-256 of the owner's file. The other blocks become a log of their own, which the usual commands read.
The same rule covers an archived file, an emptied disk, an older disk and a damaged file. The copies of a silent owner are served too, until it returns, which covers dead and removed processes.

The calls are new, and a node of 0.2.0 refuses them and ignores the directories. So copying starts as soon as two processes of a site are upgraded, and needs no finalisation.

**Wrong first versions.** A node writes its `start` block before its services exist, so the copier waited for a second block. An idle replacement never reported its loss, and its former records were not served.

A recovered file had no further copy, so the later loss of its holder's disk lost it. And any missing file before the oldest one counted as deleted by retention,
so emptying a running process's directory released all its copies. Retention now records its last deletion.
A tester's power loss left zeros in a copy's unsynced end, which counted as copied and later became a damaged log. A node now cuts such an end at its start, and a release keeps nothing because of the copy's own damage.
For a while each copy was a log directory of its own, which the commands of 0.2.0 would have exported twice after a downgrade.

**What is left.** A block can be lost in transit, or while a failed holder is being replaced. The files of a process that never returns have only their one copy, until they are archived.

## Measurements

Three sites of three nodes with 1,000 documents each, on one 32-core machine with a load of 15 to 20 and a median sync of 0.4 ms. One client sent 2,000 searches at 150 per second, in three alternated runs. None failed.
CPU time is per search, for all nine nodes and for all three gateways, including their idle work.

| | p50, ms | p99, ms | Nodes' CPU, µs | Gateways' CPU, µs |
|---|---|---|---|---|
| Before | 7.7, 7.6, 7.4 | 20.3, 34.6, 24.1 | 3482, 3341, 3408 | 2006, 1938, 1901 |
| [Every answer waits for its record](bugs/answered-request-lacks-audit-record.md) | 8.1, 8.0, 6.9 | 22.8, 39.2, 14.3 | 3507, 3620, 3307 | 2053, 2080, 1828 |
| That, and copies | 8.2, 7.4, 7.5 | 27.1, 34.8, 14.9 | 4325, 4302, 4512 | 2088, 1964, 2011 |

At this rate nearly every search has a block of its own in each of three logs, so a copied block costs about 0.3 ms of CPU. A busy node shares a block among the searches of 5 ms, unless they are urgent,
which makes that about 6% of a core. That estimate, and 40 sites, were not measured. The p99 varies more between equal runs than between the rows.

**Test.** `tests/audit/test_copies.py`.

A copy holds the ids that its log holds, and erasure leaves both. A scan for erased ids must therefore skip all of the audit directory, not only its own files.

An older reproduction script of erasure now fails, because it excepts only the files directly in `audit/`, and a deleted id is in the copies below it too. It passes when it excepts that whole directory.
