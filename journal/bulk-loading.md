# Bulk loading

## Problem

The first `tenbridge load` passed JSON lines through, one request at a time. Banks export CSV, Parquet and text
files; a case's rows are spread over an export; and a load of 30 million rows gets interrupted.

## Decisions

**Old chunks are deleted last.** Deleting a case when its first row appears would leave it empty or partial after an
interruption. Deleting when its case id changes is wrong for interleaved rows. So the loader records every id in a
temporary SQLite file, and afterwards deletes each case except those ids. Neither alternative was built.

A rejected row is absent from that list, so the deletion would remove its stored copy. A case with a rejected row is
therefore skipped, and all are skipped if a rejected row's case is unknown. The price: one malformed line leaves
stale chunks until it is fixed. The summary says so.

**Resumption replays the input.** A byte offset does not work for gzip or Parquet, and would need the id list and the
per-case row numbers to be durable. Instead, each acknowledged batch is stored under a digest of all documents up to
it. Changed input or options resend from the first difference, with no check of sizes or modification times.

**Rows of tables are split only on request.** Splitting makes every row a case. By default, that would add a
`case_id` to documents that are already chunks, and a row with id `7` would replace an unrelated case `7`.

**CSV values stay strings.** Type inference is what removes leading zeros. `--number` and `--date` convert.

## Measurements

One site, 8 shards, 3 nodes, 350 characters per row. Single runs on a shared 32-core machine whose load average rose
to 48 meanwhile, so differences below about 30% mean little. `docs/how-to/loading.md` has the figures by format.

| Variation | Result |
|---|---|
| 100,000 CSV rows, 1 request in flight | 17,900 documents/s |
| The same, 4 in flight | 26,300 documents/s |
| 100,000 rows in 20,000 interleaved cases, with their replacement | 19,700 documents/s |
| Peak memory at 100, 100,000 and 400,000 rows | 51, 78 and 100 MiB |
| 400,000 rows, Ctrl-C after 8 s | Exit in 0.2 s with 282,000 checkpointed; `--resume` took 12.7 s |

After all runs the site held exactly the expected 920,100 documents.

## Respelled files

Two sample files were rewritten in 121 ways, as spreadsheets and people save them. None was silently misread. The
first version rejected `1.5000E+04`, full-width digits and `n/a` in number columns, and was silent about an empty
export; these are fixed. `15,000` and `15.000` stay rejected until `--decimal-separator` is given.

## Rates of 0.2.0

Three runs each of [`benchmarks.load_rate`](../benchmarks/README.md#loads): CSV into an empty site with 3 nodes, 4 shards and the hashed encoder, start-up included.
All processes ran on one otherwise idle 32-core AMD EPYC virtual machine, alternately with commit c6df0b5.

| Rows | Size | Seconds | Documents/s | Peak memory of `load` | Documents/s of c6df0b5 |
|---|---|---|---|---|---|
| 540 bytes | 600 MB | 85 to 96 | 11,500 to 13,000 | 141 MiB | 5,000 to 5,300 |
| 10 kB, split at 2,000 | 400 MB | 36 to 46 | 5,000 to 6,400 | 149 MiB | 3,400 to 4,200 |

On a busy machine with one node, the short rows peaked at 127, 144 and 148 MiB for 100, 300 and 900 MB. The largest loaded at 10,000 to 13,100 documents/s, and at 5,600 to 6,300 with c6df0b5.
No site has received 10 GB: into a server that only acknowledges, that much of the long rows took 745 s and 169 MiB, in one run.
