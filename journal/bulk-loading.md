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
to 48 meanwhile, so differences below about 30% mean little. `docs/loading.md` has the figures by format.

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
