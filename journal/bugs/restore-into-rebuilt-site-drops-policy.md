# A restore into a rebuilt consortium dropped blocks and the training opt-out

**Found by** a tester of the operator's tools.

**Symptom.** After new provisioning, `backup restore` and a reopening, a blocked bank got hits.

**Cause.** The site looked new, so no loss had started the recovery of its policy, and the backup's copy was ignored.

**Fix.** A backup adds its restrictions to a policy that no administrator has changed. `default_revision` tracks that, because imports of configured training
settings also advance the revision. Starting a full recovery was rejected: a gateway's copy of the default policy could tie with the backup's.

**Cost.** `released_fields` must be set again. **Still open:** a default policy that an earlier release extended by an import counts as changed, so it gets no restrictions.
No exact rule exists. Under 4c9f90c, an import alone leaves the same `AccessState` as an administrator's change that sets the same training settings and
unblocks a member, followed by that import. The first needs the backup's blocks, and the second must not get them. Preferring the stricter reading was not attempted.

**Test.** `tests/backup/test_restored_access.py`; the open case is an expected failure there.
