# A site that lost state does not vote on versions

## Problem

Seven known issues had one cause. The coordinator reserves numbers and stores manifests at a majority of sites, and a new leader reads a majority.
That is safe only if the site in the intersection remembers. A restored or emptied site voted like any other, so a restored majority reused numbers,
omitted a late bank's versions, and committed failed operations. Separately, a store that timed out was reported as a failure before the sites knew that.
Each had an expected-failure test. Earlier patches repaired single cases after the fact, and twice lost versions
([1](bugs/takeover-abandons-committed-versions.md), [2](bugs/remembered-list-outranks-newer-list.md)).

## Options

| Option | Result |
|---|---|
| End the term at every unknown manifest, and recover it ([earlier attempt](bugs/returned-bank-versions-ignored.md)) | Passed 2,000 seeds, but a majority that published first still reused a number. Nothing can undo that. |
| Always wait for every site | One dead bank would stop every failover. Not built. |
| Lost sites do not vote; without an intact majority, wait for all | Built. It costs availability only after half of the banks have lost state. |

## Decisions

- **The flag follows the closure.** Every loss of shard 0 already closes the site with `suspends_tokens` or `resets_policy`, so `ControlState.close_site` sets `is_recovering`.
  That includes a restore *with* the coordinator: its plan lacks a manifest that the site acknowledged and the leader had not yet committed. An import of documents changes no witness state, and sets nothing.
- **The flag alone is insufficient.** An empty site learns of its loss only from a record, and it votes before it gets one. So each vote also says whether the site has a record,
  and the leader compares that with `initialized_sites`. A restarted replica votes only once its log has been compared with the gateways' positions.
- **Each vote names shard 0's generation.** A vote from before a loss is dropped from a running quorum, and a repair cannot end a later loss.
  If a site that elected the leader turns out to be recovering in the *same* generation, it had lost its state before the vote, and the term ends.
- **Searches vote too.** An empty or restored shard 0 confirmed any version in a probe. It now refuses, and reopening waits for the repair, so the path of real searches has no new check.
- **An only coordinator that keeps running repairs even a lost majority,** if every site answers. No other leader can exist, so it knows everything. Otherwise each loss in a
  consortium of one or two banks would jump the version. With standbys, a paused leader and a restored registry look the same, so there it ends its term.
- **The rollback is active at once.** Building it first would serve the backup's version after a lost, higher one had been released. The checker reports that as P5 (mutation `serve_old_version_during_recovery`).
  Indexes are keyed by the weights, so a site that has them loses no time.
- **Its target is the newest version *at most* the highest active one,** not one that a record names. A surviving gateway overwrites its site's record, which may be the only one that names the newest usable version.
- **The number is Unix milliseconds,** about 2^41. Only the list of abandoned numbers enumerated a gap; it now has ranges. Native code and file names hold no version; keys use 8 bytes,
  and doubles in metrics and JavaScript are exact up to 2^53. The epoch cannot jump: a record's sequence is `epoch << 32`.
- **`unknown` is not final.** The leader tries for 1 s to store the abandonment, within P7's margin of 2 s, and then in the background. `wait_for_round` waits through it,
  because programs take anything but `failed` for a commit.
- **A removal is checked against the record at every takeover,** so a restart cannot avoid it. A consortium of two can therefore not shrink to one. Two smaller removals
  still [have the old effect](bugs/removed-site-serves-old-version.md).

`Leader._recover_active_version` and the gateway's `is_version_reused` are gone. A record whose active version nobody holds now ends the term and starts a full recovery,
and a gateway offers its record to its site whenever their active models differ.

## What the simulation found

`tests/simulation/rollout_loss_simulation.py` runs the production coordinator with all earlier faults, plus old and empty disks, lost weights and surviving gateways' records.

| State of the code | Failed seeds | Cause |
|---|---|---|
| First version | 7 of 2,000 | Real. A backup from *before* a full recovery, restored after it, held a failed operation's manifest. The recovery's list had a higher epoch, and lacked that number. |
| A full recovery abandons all unlisted earlier numbers, and lists are ordered by that recovery's version first, because epochs restart | 1 of 3,000 | Real. An interrupted recovery had already sent its manifest with the former list. |
| The new list accompanies the rollback's manifest | 0 of 10,000 | |

Other failures were the checker's. In 8 of the first 200 seeds, a version's only copy was destroyed before any client had seen it. In two later ones, every site that had stored
a commit was lost, and an older list that abandoned the version survived. No leader can tell that from a failure. The checker excuses both only when no majority is intact.

Eight mutations are caught. A wrong guess was that random losses would expose a vote by an empty site: 1,000 seeds did not. It took a fault that loses exactly the
intersection of two majorities, and disabling the check of the election too, which otherwise ends that term in time.
The faster simulator of the I/O-free logic has its own model of a leader, so losses were not added to it.

## What remains

If the registry and every disk of a majority are emptied, gateways included, nothing distinguishes those sites from a new consortium, which must start with a majority.
`test_emptied_majority_whose_gateways_are_empty_too_reuses_no_number` is an expected failure.

## Recovery as implemented

Two majorities always share a site, but that site must remember its promises. So a site whose shard 0 has
[lost writes or was restored from nothing](../docs/how-to/backup.md#reopen-the-site) is *recovering*. It stores what it is sent, but counts toward no majority,
confirms no search's version, and cannot be reopened. Neither does an empty site count if a record lists it as initialized, nor a restarted one
until a gateway or a serving peer has checked its log. A site that has never started is not recovering.

The leader sends a recovering site the record, the used numbers, every version and its weights. It then confirms at a majority of intact sites that
no newer leader or activation exists, and the site votes again. Meanwhile the site appears in the `blockers` of `GET /v1/status`.

| Intact sites that answer | Running leader | New leader |
|---|---|---|
| A majority | Repairs the others | Takes over, and repairs the others |
| Fewer, and a site is absent | Commits and repairs nothing. `blockers` names the absent sites. | Waits. Its 503, which `tenbridge status --coordinator` prints, names them. |
| Fewer, and every site answers | Repairs them if it has no standby, and has activated the newest model that it inherited. Otherwise it ends its term. | Full recovery |

A takeover without an intact majority reads every configured site. So does one that finds a record whose active version no site of the majority holds. It then:

1. Lists every version whose manifest a site or the registry holds, other than the abandoned ones. It abandons all other earlier numbers.
2. Publishes one rollback, to the newest version with weights that is at most the highest active version of any record. If there is none, it takes a later one, or else the untrained model.
3. Numbers it `max(highest + 1, Unix milliseconds)`, which exceeds any lost version that a gateway remembers. The coordinator's clock must not be behind the previous full recovery.
4. Activates it without waiting for builds, so that no older version serves again. Sites that have an index of the same weights keep it; the others are missing until they have built it.
