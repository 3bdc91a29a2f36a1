# Restoring the weakened fault checks

A review of the test changes since 4c9f90c found three checks that had become weaker, and three gaps.

| Check | Was | Now |
|---|---|---|
| Ranking | Any hybrid search could get dense scores around a fault | Only one without `ranking`. The gateway refuses an explicit `hybrid` that it cannot honour. |
| A site that missed a cutover | Listed as missing unless it had hits | Its nodes cannot store the weights, and it must be listed |
| Late or failed searches among those that waited for a site | At most 50% | At most 15% |
| P7 | Over two thirds of all sites, which no run with abstentions could meet | Over two thirds of the sites that have not opted out, at least three, and none that has |
| CI | One run without partitions or slow disks | A second with both, five sites and two abstentions |

## An explicit ranking

The request's default was `"hybrid"`, so the gateway could not tell a choice from an omission. The default is now null.
One option was to refuse only while the policy copy is expired, and to keep answering densely under `send_terms=false` or a model without a lexical
part. That breaks fewer programs, but leaves a rule with two exceptions, and a program that asks for `hybrid` would still have to check the response.
All three cases are refused.

## P7

The quorum has always left signed abstentions out of its base. Counting them would let a third of the banks stop all training by opting out.
So the promise and its checker were wrong, and the quorum is unchanged. The checker takes the abstentions from the run's parameters and not from
the coordinator, which therefore cannot lower the bound. The collusion bounds in the manual already count only the sites that do not abstain.

## The second CI run

Seed 7 was chosen before any run, because its schedule has a two-way partition and a slow disk among the first five faults.
Its first run failed: the recovery stage waited for a round with all five sites, and 188 rounds committed with three. That was an omission in the new
option, not in the product. The stage now waits for all sites that train, and the next run passed in 88 s.

An earlier short run had 83 of 252 waiting searches late while other tests used the same cores. `make test` therefore runs the two fault runs after all
other tests. In the first such run, beside other work, 0 of 78 were late. The run with five sites had at most one waiting search, so only the first checks that limit.
