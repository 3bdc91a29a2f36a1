# An erasure ended a node whose disk was nearly full

**Found by** an independent test of the operator's tools. `erase` runs on all nodes at once, so equally full disks could stop a site.

**Symptom.** With about 20 MB of documents, 8 MiB free on a tmpfs and a writing client, the node exited. Without the client, only the compaction failed.

**Cause.** A compaction writes its output before it removes its input, and a node exits when a write finds the disk full.

**Fix.** A pass waits until the database's disk has room for its largest rewrite and 64 MiB more, and says so in its step. In the same
run, the node then accepted writes, and issued the receipt once space was freed.

**Cost.** The estimate is an upper bound, so a pass can wait although it would have fitted. Other writers can still fill the disk after the check.

**Test.** `test_erasure_waits_for_disk_space_while_the_node_serves` in `tests/erasure/test_obstacles.py`.
