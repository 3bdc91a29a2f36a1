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

**Open: no fix keeps the other promises.** Let R be a set of sites that suffices to confirm a search, cut off from all others and from the
coordinators. In run A nothing else happens, and a gateway in R must keep answering: coordinators are not on the query path. In run B the
operator removes R, which then must stop counting, and the others activate a new version. R receives the same messages in both runs, so its
gateway answers in B too, under the older version. A fix must therefore change one of the runs:

| Option | What it breaks |
|---|---|
| Records expire | Run A: every search fails after a coordinator outage of that length |
| A majority of the former members must acknowledge a removal | Run B: a consortium that has lost half of its banks for good can never remove them, or roll out again |
| Refuse a file that removes half of the banks | Nothing, but two smaller removals have the same result |

**Tests.** `test_retirement_quorum_intersects_every_earlier_confirmation_quorum` with `min_coverage=0.1`, and the expected failure
`test_removed_half_of_the_sites_cannot_confirm_a_version`, in `tests/rollout/test_state.py`.
