# One fast clock made a backup claim later writes

**Found by** a tester.

**How it showed.** With one node an hour ahead, the printed time followed a later delete. An operator who repeated the changes since that time omitted the delete.

**Cause.** The time was that of the exporting node, and the gateway asks the same node for every shard.

**Fix.** The gateway takes the earlier of that time and the lower median of its own clock and those of shard 0's nodes, as for tokens.
An early time only makes the operator repeat more. The client's clock was rejected: it does not cover backups over HTTP.

**Cost.** One call to each node of shard 0 per backup, which a paused node delays by 2 s. A majority of fast clocks still advances the time.

**Test.** `tests/backup/test_backup_time.py`.
