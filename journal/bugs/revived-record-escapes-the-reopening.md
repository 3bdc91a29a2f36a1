# A revived record escaped the reopening's check

**Found by** testers, in the code. The tests are in `tests/backup/test_revived_items.py`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A put with `if_exists: true` or `if_revision` succeeded on a deleted record that a restore had brought back, and the site then reopened with it | A put settles a lost delete, and its condition was decided on the revived state | In a shard that has lost data, such a put records the row on which it depends, and the check judges that row | `test_put_for_an_existing_record_does_not_adopt_a_revived_one` |
| A reopening with `--accept-revived` was refused for a further loss, but had already accepted that loss's items | They were forgotten before the closure's id was compared | An outdated id accepts nothing | `test_refused_reopening_accepts_no_revived_item` |
| A reopening without `if_closure_id` could commit after a loss that followed its check | The check and the change were not tied | The gateway adds the id of the closure that it checked | `test_reopening_does_not_apply_to_a_loss_that_follows_its_check` |

**Rejected.** Accepting after the reopening has committed: gateways answer these checks only while the site is closed. Refusing conditional puts while the site is closed, which was the first fix: a tester passed it with `if_revision`, which the loader needs in order to repeat lost writes.

**Cost.** One small entry per conditionally updated record, in a shard that has ever lost data. A numbered row that `load` saves again over its revived copy is still listed.

## Chunks and flags

A later tester saved each record of a closed site as it was read, with `if_revision`. That hid a lost chunk removal and a lost `private` flag, because only the first chunk was marked, and the explicit flag counted as a choice.
A conditional put now settles neither (`test_conditional_put_settles_no_lost_chunk_removal_or_private_flag`). The cost is that sharing such a record on purpose needs a put without a condition.
