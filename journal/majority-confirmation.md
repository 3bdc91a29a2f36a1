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
