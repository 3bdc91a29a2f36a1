# A flipped bit in `generation` blocked the node's replacement

**Found by** an independent test of the operator's tools.

**Symptom.** The node never rejoined, status blamed its two intact peers, and `replace` refused.

**Cause.** The file had no checksum, so the peers took the damaged number for a later restore.

**Fix.** The file has a CRC-32, which a node adds to an earlier release's file at its start. A node with a damaged file exits before it contacts a
peer, and says to copy the file from another node or to replace the node.

**Rejected.** Continuing with 0: the node would then accept disks from before the restore.

**Cost.** The repair needs a command.

**Test.** `tests/storage/test_generation_file.py`.
