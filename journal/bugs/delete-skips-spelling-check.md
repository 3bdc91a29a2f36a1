# A delete of another spelling succeeds during a stall

**Found by** an independent test of the [fix for deletes with a shard down](delete-needs-unrelated-shard.md).

**Symptom.** `load` stored the case `81.0` as `81`. With the nodes paused for 5 s, `delete --case 81.0` warned, exited with 0
and deleted nothing. Without the pause it fails and names `81`.

**Cause.** The lookup of other spellings ends after 3 s, while the deletion waits for the nodes.

**Fix.** A case deletion needs all shards anyway, so its lookup now has the deletion's retries, and its failure fails the command.
The short lookup of ids is repeated after the deletion. If it fails again, a padded, quoted or `81.0` id gives exit code 1.

**Second fix.** A plain id still only warned, although its padded copy stayed. Another spelling is an error only if the given id
was not stored, and reading that needs only the deletion's shards. So after a failed lookup the command reads the given ids, deletes
them, and exits with 1 unless all were stored.

**Regression.** That read had the retries of a write, and reads wait for their audit record. In an audit stall of 200 s, a delete took 211 s
instead of 6.5 s, and falsely reported a missing id (independent loader test). The read now has the lookup's 3 s, and the same delete takes 9.5 s.

**Still open.** If that read fails too, the form of the id decides as in the first fix, because a delete must not depend on reads
(`test_delete_of_a_plain_id_fails_if_its_padded_copy_is_not_looked_up`, an expected failure).

**Options.** Failing for every id would bring back the delete that needs an unrelated shard.

**Cost:** while a shard is down, `delete --case` deletes nothing instead of a part, and a delete by id waits twice 3 s.
A repeated delete exits with 1 until the shard is back.
**Test:** `tests/loading/test_spellings.py`.
