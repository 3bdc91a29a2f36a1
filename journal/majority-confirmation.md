# Confirming a version by a majority

Every search needed `required` sites to confirm its version. With fewer than ten sites, one bank's outage therefore
stopped another from searching its own documents. A majority suffices if the retirement quorum intersects every
majority: 20 of 40 sites instead of 5, and 2 of 3 instead of 1.

## Stored records

A stored record's `retirement_complete` may rest on the smaller quorum.

| Option | Rollout simulation |
|---|---|
| Keep the smaller retirement quorum | P5 fails |
| Apply the majority to every record | P5 fails: an outdated gateway confirms a version that another gateway has replaced |
| A flag in the record, set at the first takeover | P5 fails: an activation reached one site and was released, and the registry was then lost |
| The flag, set once `active` is at least the newest version that the leader inherited (chosen) | 20,000 seeds pass, half of them with an upgrade |

The first three are mutation tests. Random faults missed the third in 500 seeds, so the simulated upgrade now also
interrupts an activation after one site. The checker takes any record that enough sites could confirm as served, which
is the case of a search filtered to one site.

The retirement quorum is the larger one whatever the flag says, because a lost leader may have issued a flagged record.
`retirement_margin` is still counted from `required`, so stored margins keep their meaning.

## The cutover

Searches are held from the first site's retirement until the quorum's. A site's fence waits for the lease of a silent
replica, and with the larger quorum that wait would hold searches. So the coordinator fences the quorum before it
announces the record. The cost: fenced sites confirm shard 0's log for each search, also for as long as no coordinator is
up after a crash between the two steps.

The slowest search in each of three cutovers, on three local sites. Indicative: the machine's load was about 30 on 32 cores.

| Condition | Fence with the record | Fence first (chosen) |
|---|---|---|
| No fault | 78, 62, 62 ms | 52, 77, 98 ms |
| A follower killed at two sites before the build | 192, 46, 92 ms | 44, 58, 58 ms |
| A follower paused at two sites just before the activation | 1,493, 1,369, 1,482 ms | 55, 123, 119 ms |

We expected the second row to show the difference. It does not, because those replicas' leases had already expired.

Three further changes were not measured separately:

- Sites no longer take turns. That spread CPU use on one shared machine, and now would hold searches.
- Fences and records go to all replicas of shard 0 at once, instead of failing over after 0.5 s.
- A gateway keeps one call open at each site until it retires, instead of probing all sites every 25 ms.

## The rollout as implemented

One signed record, `{sequence, active, building, members, required}`, decides both index slots at every site.
`required` is `ceil(site_count * min_coverage)`. Every search, also one with a site filter, needs
`confirmations = min(required, floor(site_count / 2) + 1)` sites, and at least half of all, to confirm that its version
is current. The *retirement quorum*, `site_count - confirmations + 1`, intersects every such set: 21 and 20 of 40 sites.
A gateway applies the higher of its own `min_coverage` and the record's.

1. The newest committed model becomes `building`. Models that arrive meanwhile wait.
2. The coordinator activates it when every site reports that it is ready. After `rollout_timeout_s`, reports
   at most 5 s old from `required` sites or the retirement quorum, whichever is more, suffice, plus one spare if that
   still leaves a site out: 37 of 40 at the default coverage. With fewer, the old version stays. It also stays
   while a ready bank's searches need a late site for their coverage, because other sites refuse that bank.
3. The coordinator *fences* the old version at every site: it is still served, but after a check of the log
   instead of under a read lease. A site with a silent node waits here for that node's lease; no search does.
4. Once the retirement quorum is fenced, the coordinator sends the record to all nodes of shard 0 at all sites at
   once. Each site retires the old version with one commit. Sites also learn the record from gateways.
5. A gateway that meets a retired site reruns its searches under the new version, and holds the responses until replies show that the
   retirement quorum has retired. After 25 ms it asks the other sites to report that. The next activation waits for this too.

A consortium that is upgraded during a rollout needs `required` confirmations until every member has answered the new leader,
or the rollout ends. If a removal leaves fewer sites before then, searches get 503 until the rollout ends.

A late site is listed as missing in searches until it has built the active version. While no coordinator delivers the
weights, its gateways and nodes fetch them from other members. Puts fail until its nodes have them.
`tenbridge status --coordinator` names the sites that block a cutover, and why.

A **rollback** publishes old weights under a new number, and an **upload** publishes a model file. Both
cancel the running round and build, become the base for training, and pass readiness like any version.
A round whose model is already being stored is not cancelled; its version is skipped.
