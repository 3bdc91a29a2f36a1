# A load validates all input before it writes

## Problem

The loader of commit c6df0b5 wrote while it read. A malformed line could be the private version of a row that it had already shared, and a row's chunks were
separate writes. Each reported case had got its own repair: a first reading of the input, flag overrides, five reasons to defer a row, a comparison of file names, and moves
of chunks to `ID#02`. Expected-failure tests still showed shared private text, mixed rows, and deletes after a truncated file.

## Decision

The first phase stages every row in temporary files, keeps one version per id, and checks it against the site. The second sends each row as one record.
A dry run is the first phase, so it cannot disagree with the load.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where does the input wait? | Narrow rows in SQLite, and contents in an append-only file | A second reading: the file can change in between, and a pipe needs a copy anyway. Contents in SQLite: every scan and update would touch them. Neither was built. |
| When is the index on ids built? | Once, after the last row | Per insertion: scattered ids would miss the 32 MiB cache. Not measured. |
| When is text split? | In the first phase | In the second, behind the requests: the record limits and a dry run's counts need the chunks |
| Which ids does a numbered row's flag come from? | None. It needs a flag if the site holds a private document, which `GET /v1/private-count` tells. | Comparing the input's cases, as before, misses a row that moves to another case |
| Who deletes marked legacy chunks? | The gateway, for every interface | The loader: an API write would leave them |

Four rules were added to the plan, because it failed without them:

- **A numbered row that is stored unchanged needs no flag, and rows without a flag are written first.** Otherwise the first load of a file with some private rows succeeds, and its own `--resume` is refused.
- **An edited chunk that is to be deleted goes before its row's write.** Afterwards the row no longer *becomes* private, so a repeated load would not find it.
- **A row that takes a legacy chunk's id is written after that chunk's row,** and rejected without it. This replaces the moves to `ID#02`.
- **Checks can be hours old.** A numbered row is written with the revision that was checked, and `--replace-cases` looks for private documents again before it deletes.

One text comparison stays, as a refusal: a new row without a flag that starts like a private numbered row or file of its cases. The rule for numbered rows does not cover an export that gains ids.

## Wrong first versions

- Of the spellings `w` and `w ` in one input, only the one that was not stored was rejected. If that was the private version, the other was saved as shared. Now both are rejected.
- The case `12.000` was not compared with its former spelling `12`. An existing test found the shared row.

## Measurements

`benchmarks.load_rate`, alternately, three runs each, into an empty site with 4 shards. The 32 cores were shared with test suites: the load average was 9 to 34 for one node, and 16 to 121 for three.
Short rows have about 540 bytes, and long rows 10 kB, split at 2,000.

| Input | Nodes | c6df0b5, seconds | Two phases, seconds | Peak RSS, MiB |
|---|---|---|---|---|
| Short, 100 MB | 1 | 30.4, 31.6, 29.7 | 16.3, 13.2, 13.3 | 93, now 129 |
| Short, 300 MB | 1 | 73.7, 61.2, 60.4 | 31.5, 28.2, 55.2 | 112, now 148 |
| Long, 100 MB | 1 | 20.1, 20.0, 19.9 | 12.1, 12.3, 13.4 | 146, now 137 |
| Long, 300 MB | 1 | 55.9, 29.1, 31.4 | 24.1, 22.1, 22.1 | 192, now 152 |
| Short, 100 MB | 3 | 42.1, 42.8, 43.7 | 21.5, 27.1, 28.4 | 93, now 119 |
| Long, 100 MB | 3 | 18.4, 18.6, 17.9 | 12.9, 14.0, 13.2 | 149, now 136 |

A slowdown was expected, because reading no longer overlaps with writing. But the old loader was limited by its own CPU time: it read the input twice, and looked up chunks twice per batch. The parser
became faster in the same change, and the gains were not separated. With a server that is the limit, the first phase's time is added to the load's; that case was not measured.

A dry run of 2.6 GB (5 million rows) took 143 s, with 136 MiB of memory and 3.1 GB of temporary files. No 10 GB input was run.

Splitting was most of the first phase for long rows, and 60% of the profile was the search for a chunk's last word boundary in 1,000 characters. It now searches the last 32 first. That search fell from 2.6 s to
1.2 s under the profiler, in two single runs under different load. The chunks were the same for 20,000 random texts.

## On an idle machine

Commit db4314d against c6df0b5, alternately, with 3 nodes and 4 shards on 32 cores. Each run checked the stored count.

| Input | c6df0b5, s | Two phases, s | The loader's CPU time, s | Peak memory, MiB |
|---|---|---|---|---|
| 600 MB, 1.1M short rows | 221, 212, 208 | 85, 96, 86 | 191 to 203, now 68 to 75 | 118, now 141 |
| 400 MB, 229,393 chunks | 62, 55, 68 | 36, 46, 45 | 58 to 71, now 25 to 32 | 198, now 149 |

Both versions are limited by the loader's one core. A 10 GB input was only validated, not written, so its rate against c6df0b5 is not measured.

## Memory at larger inputs

The disk did not hold a site of 10 GB, so that size was divided into two measurements, on a machine with a load average of 32 to 82.

| Input | Into | c6df0b5, s | Two phases, s | Peak memory, MiB |
|---|---|---|---|---|
| Short rows, 100 MB | One node, with `benchmarks.load_rate` | | 22 | 127 |
| 300 MB | The same | | 46 | 144 |
| 900 MB | The same, alternately | 295, 275, 261 | 166, 126, 156 | 146 to 148; c6df0b5 had 117 |
| Long rows, 400 MB, from a pipe | A server that acknowledges and discards | | 39 | 134 |
| 10 GB: 965,279 rows, 5.7M chunks | The same, with `$TMPDIR` in memory | | 745 | 169 |

The last input repeats about 500 texts, and c6df0b5 did not run on it. Memory rose by 35 MiB for 25 times the input, about the size of SQLite's cache.
