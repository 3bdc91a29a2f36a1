# A change of members or coverage after a lost registry let a version go backward

**Found by** the independent test of the known issues.

**Symptom.** One unreachable site held an activation when the registry was lost. The new leader lowered `min_coverage`. The
unknown record then retired version 1 at two sites, while the third alone still confirmed it.

**Cause.** `retirement_margin` protected earlier confirmations from later retirements, but nothing protected later
confirmations from a retirement under an earlier record.

**Fix.** A changed record carries `min_confirmations`: the earlier count, plus one per added site. It ends once the newest
inherited version is active, so that no activation is unknown, and a majority holds the record, so that no later leader misses the
change. The margin lasts until a version above the inherited ones is active.

**Rejected.** Delaying the change until every member has reported: any takeover during a build may miss an activation, so a dead
bank could not be removed while it blocks that build.

**Measured.** The simulator had kept membership changes and registry losses apart. `ReconfiguredWorld` combines them with changes of
`min_coverage`. P5 failed in 49 of 1,500 seeds before, and in 0 of 15,000 after. With an upgrade from 0.1.0 in the same run, it
failed in 71 of 1,500 before and 13 of 15,000 after. In the two that were traced, a site was removed while the record was still one of
0.1.0, whose retirement a single site completes. No count of the remaining sites intersects that.

**Fix for records of 0.1.0.** The count is no longer capped at the number of members, so searches get 503 until the newer version is active.
To make that rare, a leader converts the record as soon as every member reports no newer version, normally seconds after the upgrade.
The outage therefore needs a bank that was removed without having run since the upgrade. Over the 6,000 odd seeds below 12,000, P5 failed in 3 before
and 0 after; with fences, in 4 and 0. The simulated 0.1.0 had to stop reading fences, which the real one never did: it converted its own
records while it kept its smaller retirement quorum, and 302 seeds failed.

**Cost.** After a change, searches can need one more site per added or removed one: for seconds, or until the running rollout ends
(`member-swap-needs-every-site.md`). The record has one more optional field.

**Tests.** `test_promises_hold_when_reconfiguration_and_registry_loss_coincide` in `tests/simulation/test_rollout_simulation.py`, and
`test_confirmations_after_a_removal_intersect_an_unknown_retirement_of_the_first_release` and
`test_membership_change_raises_the_confirmations_while_an_activation_may_be_unknown` in `tests/rollout/test_state.py`.
