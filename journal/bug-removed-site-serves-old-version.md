# A removed site let a version go backward

**Found by** the independent test of the known issues.

**Symptom.** With three sites and `min_coverage=0.3`, a gateway that reached only a removed site answered with version 1
after another had answered with version 2.

**Cause.** One site sufficed to confirm a version, and no retirement reaches a removed site.

**Fix.** At least half of the members confirm every search, so each such set keeps a member when fewer than half are removed.
The retirement quorum is unchanged, so it still blocks gateways that count by the earlier rule.

**Rejected.** A strict majority: two sites with `min_coverage=0.5` could no longer search with one down, and half suffices.
Telling the removed site to stop: a partition defeats it. Waiting for it: a dead bank would block every cutover.

**Cost.** With `min_coverage` below 0.5, searches get 503 `version_unconfirmed` while more than half of the sites are down.

**Open.** If half of the sites or more are removed and keep running, they can confirm the old version for a gateway that reaches
no other site. That gateway sees the same messages as in a partition without a removal, in which it must answer. Only records that
expire would stop it, and they would make searches depend on a coordinator.

**Tests.** `test_retirement_quorum_intersects_every_earlier_confirmation_quorum` with `min_coverage=0.1`, and the expected failure
`test_removed_half_of_the_sites_cannot_confirm_a_version`, in `tests/rollout/test_state.py`.
