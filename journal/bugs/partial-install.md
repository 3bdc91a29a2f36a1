# An interrupted restore left a shard in its earlier state

**Found by** an independent test of the operator's tools.

**How it showed.** `backup install` reached only the nodes of shard 0. The site was healthy, and 13 of 40 documents kept the text that the restore should undo.

**Cause.** Nodes compared generations only in replication messages, and so only within a shard.

**Fix.** A restored node that serves announces the restore to every node of the site. A node with older entries stops replicating and serving, and status names it.

**Options.** Waiting for all nodes at each start would make any dead node an outage. Trusting the `generation` file alone would let one damaged digit stop the whole site, so a serving replica's log must confirm it.

**Cost.** Four notifications a second between the nodes of a restored site. An omitted shard answers its own site until the first one arrives.

**Test.** `test_shard_that_a_restore_omitted_does_not_serve` in `tests/backup/test_generations.py`.
