# Recovery from old disks, and how the shard log is checked

## Problem

A replica cannot tell that its disk is old, so it may have forgotten acknowledgements and votes. After every
start it asks all peers for their term and durable position, and borrows the highest. Four details had to be
settled.

- **The leader's own fsync is part of every commit.** Otherwise two followers could commit an entry, one of
  them with an acknowledgement that it has since lost, and no peer's answer would have covered it. The
  leader writes while it sends, so this costs time only when its disk is the slowest.
- **Epochs instead of ordered incarnations.** Random nonces have no order, so a delayed request from an old
  process could make its acknowledgements valid again. The leader increments an epoch that appends carry and
  replies echo; a dead process cannot have seen the new one. The same epoch discards the rejections of a
  pipeline that has already been rewound.
- **A repeated exchange only lowers the borrowed position.** Each round's result is sufficient by itself, and
  a rising one might never be reached under continuous writes.
- **Votes are not stored.** A restarted replica abstains in the highest term anyway. Only the term is fsynced.

Because every start is treated as a possible data loss, the file format needs no repair logic. A record
names its predecessor, and replay keeps the last unbroken chain.

## Simulation

The simulator drives the production core with groups of 1 to 5 replicas. A seed is 20 virtual seconds of
loss, delay, duplication, partitions, crashes with torn writes, pauses, frozen and drifting clocks, slow disks,
and emptied, cut or rolled-back disks, followed by healing and a progress check. The asyncio host, the files
and the chunk transfer are outside it and have tests with real disks.

Seeds 0 to 99,999 passed without a failure, in 315 s on 10 processes: 505,196 elections, 4.5 million writes,
2.9 million barriers, 12.8 million checked reads and 154,266 snapshots. The same seeds had also passed before
pacing was added, which is when the table below was measured.

A run without failures proves little unless the checkers can fail. Each rule was disabled in turn:

| Disabled rule | Failing seeds of 1,000 | Mostly reported as |
|---|---|---|
| Barrier wait | 911 | barrier visibility |
| Lease check | 844 | barrier visibility |
| Waiting for fsync | 820 | durability |
| Recovery exchange | 308 | agreement |
| Leader's reset of a restarted follower | 86 | progress |
| Borrowed index in probe answers | 52 | confirmed read |
| Frozen-clock rule | 49 | barrier visibility |
| Borrowed position in votes | 14 | the replica's own check, or agreement |
| Followers' probe reports | 3 | barrier visibility |
| Abstention after a restart | 0 | |
| Counting a restart as a probe arrival | 0 | |

Random faults missed the last two, which need several events within milliseconds. So each of the last seven
rules also has a scripted scenario that passes with the rule and fails without it.
