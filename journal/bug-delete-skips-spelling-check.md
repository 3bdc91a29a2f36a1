# A delete of another spelling succeeds during a stall (open)

**Found by** an independent test of the [fix for deletes with a shard down](bug-delete-needs-unrelated-shard.md).

**Symptom.** `load` stored the case `81.0` as `81`. With the nodes paused for 5 s, `delete --case 81.0` warned, exited with 0
and deleted nothing. Without the pause it fails and names `81`.

**Cause.** The lookup of other spellings ends after 3 s, while the deletion waits for the nodes.

**Fix.** None was tried, for lack of time. A failed lookup could be repeated after the deletion.

**Expected failure.** `test_delete_of_another_spelling_fails_although_its_lookup_does` in
`tests/known_issues/test_loading.py`.
