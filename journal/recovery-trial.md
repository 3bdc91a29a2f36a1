# A trial of restores and version recovery from outside

## Problem

Restores had just been rewritten so that they never merge, and sites that lost state so that they do not vote. Their simulators model one shard, or the versions alone. This trial
followed the manual on running clusters, and compared the results with a model. Its drivers were written, and the three faults found, before the source was read. All ran on one busy
32-core machine.

## Random losses of shards

One of three banks had 4 shards, with 1 or 3 replicas on 3 to 6 nodes, two gateways, 3,000 private documents of about 2.7 KB, and a changing set of records with 1 to 4 chunks. Each episode took two backups
and a copy of the disks between puts, deletes and `private` flags. It then emptied or rolled back a majority of a shard's replicas, all of them, or the whole site. The driver restored a backup
of one of three ages, and answered each refusal with `--discard-shard` or `--keep-shard` at random. It then repeated the lost writes and revocations, and reopened the site.

| Check | Result of 52 episodes |
|---|---|
| Each shard equals exactly one earlier state, unless a part of an abandoned import is kept, and no record is torn | Held |
| A site that stays open has lost nothing | Held |
| The 4,626 puts of new ids that were acknowledged during recoveries survive, unless their shard is discarded afterwards | Held |
| Another bank's 8,770 searches list the site as missing (or fail), or return every shared record and no deleted or private one. 1,682 covered it. | Held |
| `excluded_terms` survive, and a revoked token gets 401 until the reopening | Held |

The restores were disturbed by a second loss (14 times), a concurrent restore of the same or another backup (10), a killed client followed by the same or another backup (10),
a killed node (5) and killed gateways (4). Six episodes accepted the loss. The delay was random, so some faults came before or after the import.

## Scripted cases

| Case | Result |
|---|---|
| A backup of another bank; of another consortium's bank with the same name | Refused; diverged |
| Old, new and old backup again; the wrong one with `--discard-shard`, then the right one; `backup install`, then an older or newer backup | Each change needed `--discard-shard`, and gave exactly that backup |
| `accept-loss`, a delete of an id or a case, and then a restore | Refused, so the delete stayed |
| 14 discards at an open site, between backups of 4 and 3 shards, mostly with a node paused or killed | Each of 3,104 complete foreign searches showed exactly one backup |
| Every replica replaced before, during and after an import; all disks rolled back into the import | Resumed, with all 3,000 documents |
| Raw frames with a second loss between them | 409, and a new restore succeeded |
| 3 shards into 2, with chunks and pairs, and a later loss there | Held |
| Retries with keys from before and after the backup | No delete was revived. After a discard they get 409. |
| A withdrawn approval; a token whose name was revoked and used again; `erase` after a discard | Not revived; valid; the text is in no file |
| Six in-place upgrades: restored sites of 315b27b and c6df0b5, a closed one of 4c9f90c, an installed one, and two restores that c6df0b5 left unfinished. Each then lost a shard, and was restored from nothing with the old backup. | All 2,970 documents equal. An unfinished restore needs `--discard-shard`. |

## Versions

In 67 episodes with 3, 4 or 5 banks, one bank, a majority or all came back from backups of different ages, old disks or empty disks. The registry was intact, empty or old, and the
gateways kept or lost their disks. In 49 a bank returned late. Five episodes used etcd and three coordinators, and lost no registry. Between the losses ran 135 rounds, rollbacks and uploads; during 74,
the coordinators were killed or a majority of banks was paused.

None of 28,966 answered searches, of 72,082, had an older version than an earlier answer at any bank. No number named two models, and no version that a surviving disk or a used backup held
was lost. Each successful operation added exactly one version, and none of the 24 failed rounds added any. Neither did the only failed rollback, whose weights were lost. The SDK's retries
completed every other rollback and upload.

Removing a bank that a recovery waited for ended the wait. After the loss of every node and of etcd, a 13-digit version passed through rounds, rollbacks, a backup, a restore from nothing, a rolling restart,
metrics and the console.

## Faults

Both leaks have one shape: the recovery is exact within a shard, but a write to an intact shard depends on the content of a lost one.

**`load` shared a private row.** With the private `A/1` in a lost shard, the site counted no private document. A load of that case with an inserted first row then saved the private text as the shared `A/2`,
in an intact shard. The restore could not undo that. A shard that awaits its recovery now refuses the count and the lookups of files, chunk ids and padded ids, so the load waits. Refusing reads by id too was rejected: operators need
them to save a shard before a discard, and the load's count follows its reads of the stored rows.

**A repeated delete or `private` flag left a legacy chunk shared.** The first write of an upgraded row `ID` deletes `ID#2` in another shard, and then forgets the link. If that other shard returned to an
earlier state, the operator's repeated write was acknowledged without looking for chunks.

| Option | Fault |
|---|---|
| Never remove a link | Every write of an upgraded row needs all shards, forever |
| Keep the link if a chunk was found | A retry finds none. It also misses the chunks of an older backup. |
| Link during an import | Misses a rolled-back shard that is kept or accepted |
| Treat all rows as upgraded after each closure | The intact shards refuse most updates during the recovery |
| **The recovering shard links the parents of its `ID#N`** | One more log command and one call between nodes |

The first version did that inside the call that ends the recovery. Listing 3.75M ids took 0.06 s without chunks, but 15 s with 1.9M, on the busy machine. Several such shards on a node would have missed the
30 s deadline at every retry, so retries now join one task. A test with a delayed scan then showed that `policy reopen` returns before the links exist, so they are now sent as soon as the site closes.
A reopening within that scan's duration of the loss could still precede them, so it now asks every shard's leader for its links, and gets 503 until all have answered. Asking only the nodes
that answer would miss a recovering shard that is down, and a site with such a shard serves no search anyway. A write at an intact shard during that scan, or during an import,
still missed the chunk. While the site is closed, a write now asks every shard for its links first, and an import links each batch before it saves it. Only writes that can be affected wait: those of
known ids in a shard with upgraded or restored rows, and all in a shard that has lost data itself. Their leader reads the closure under a lease of shard 0, or asks shard 0, because an announced copy can be late. That refuses those updates while shard 0 is down, when the site answers no search either. Letting the copy decide after a second was built and removed: a leader that was cut off from shard 0 since before the closure acknowledged a delete whose chunk stayed shared, and it cannot tell a partition from an outage.
Linking every id that is written during a closure was simpler, but would have refused all those updates until the recovery ends, although few have chunks.

**`tenbridge models` printed `reference_version=1.79955e+12`.** It now prints whole numbers in full. The 409 for a key of a discarded write also claimed that the key was over an hour old; it now names the restore.

## False alarms

The driver first reported a revoked token that worked again. It had skipped the manual's step of repeating revocations, and reopening ends a suspension. It also reported four empty shards after a restore.
Each was an unfinished import that it had answered with `--keep-shard`, which keeps only what that import had saved.

## Not tried

Frozen backbones, separate hosts with `backup plan` and `install`, network partitions during a restore, and shards above a few thousand documents.
