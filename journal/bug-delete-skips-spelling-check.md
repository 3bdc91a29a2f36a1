# A delete of another spelling succeeds during a stall

**Found by** an independent test of the [fix for deletes with a shard down](bug-delete-needs-unrelated-shard.md).

**Symptom.** `load` stored the case `81.0` as `81`. With the nodes paused for 5 s, `delete --case 81.0` warned, exited with 0
and deleted nothing. Without the pause it fails and names `81`.

**Cause.** The lookup of other spellings ends after 3 s, while the deletion waits for the nodes.

**Fix.** A case deletion needs all shards anyway, so its lookup now has the deletion's retries, and its failure fails the command.
The short lookup of ids is repeated after the deletion. If it fails again, a padded, quoted or `81.0` id gives exit code 1.

**Options.** Failing for plain ids too would bring back the delete that needs an unrelated shard. So they still only
warn (`test_delete_of_a_plain_id_fails_if_its_padded_copy_is_not_looked_up`, an expected failure).

**Cost:** while a shard is down, `delete --case` deletes nothing instead of a part, and a delete by id waits twice 3 s.
**Test:** `tests/loading/test_spellings.py`.
