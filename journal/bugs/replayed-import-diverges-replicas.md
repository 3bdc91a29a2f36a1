# A replayed training import made replicas diverge

**Found by** a review of [the fix that added `default_revision`](restore-into-rebuilt-site-drops-policy.md).

**Symptom.** None on a running cluster. A later restore would have restricted the policy on only some replicas.

**Cause.** A replica that replayed an earlier release's import advanced `default_revision`. One that had flushed it before the upgrade did not.

**Fix.** Only new entries have `keeps_default_policy`. The others apply as their release applied them.

**Cost.** A policy that an earlier release extended by an import counts as changed on every replica.

**Test.** `tests/storage/test_training_import_replay.py`.
