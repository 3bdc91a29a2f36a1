# After a resize, a node deleted the shard in another node's directory

**Found by** a tester.

**How it showed.** A site grew from 3 to 6 nodes, and two volumes were swapped. The node started, and deleted the other node's database, log and indexes.

**Cause.** `placement.json` named no node. Once any placement had changed, every stored shard counted as a leftover of this node, and its leader confirmed only that the caller was no replica.

**Fix.** The file names its node, and any other node refuses a directory with shards. Release 0.2.0 ignores the field, so the fix needs no feature level.
A directory without a name is accepted only if its own saved placement, or else the entry, gives the node every stored shard. A first version also allowed further shards, so that a spare accepted any directory.
`backup install` had the same fault with `--discard-data`, and now refuses the shards of another site.

**Cost.** A directory can no longer be reused under a new node name. A node that is upgraded before it has deleted a moved shard refuses to start, until 0.2.0 has finished that move.

**Test.** `test_directory_of_another_node_is_refused_after_a_move` in `tests/process/test_placement.py`, and `test_installation_keeps_the_shards_of_another_site` in `tests/backup/test_restore_limits.py`.
