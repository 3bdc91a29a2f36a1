# An independent trial of the loader and of records

The two-phase loader and atomic records were tried from the manual alone, on local clusters of two sites with four shards, at commit a623b93.
The source was read only afterwards. Other jobs kept the 32-core machine at a load of 20 to 58, so the times are not benchmarks.

## What was tried

| Trial | Size | Result |
|---|---|---|
| Random loads, `--resume`, `--replace-cases`, puts, deletes and case deletions through HTTP, the SDK and the CLI. After each, both sites' views were compared with a model. | 227 operations on three replicas, with 17 killed nodes, 8 killed loads and 5,248 concurrent searches | No difference, no partial record, no private text at the other site |
| The same after upgrading in place what 315b27b, 4c9f90c and c6df0b5 had loaded | 27 to 29 operations each | Finds 1 and 5 |
| The same after the fixes. For 315b27b, the rows were first loaded with `--legacy-chunks delete`. | 160, 231 and 229 operations; 29 killed loads; 9,802 concurrent searches | No difference |
| Three writers and three readers of two records with 1, 3 or 40 chunks | 1,173 writes, 1,488 reads | No partial record, no leak |
| Banking77 and SQuAD text, also with quotes and line breaks, exported by pandas, DuckDB and `sqlite3`: four delimiters, BOM, UTF-16, gzip, JSON Lines, Parquet, partitioned directories | 106 exports, read back | 105 loaded. An unquoted dump with `\|` in a value is refused, and also fails on c6df0b5. Both store a quoted CRLF as LF, so the exports with such values were not compared further. |
| One CSV file as users save or type it | 70 variants | None misread; 9 rejected with their cause |
| Unquoted dumps with private text over several lines, a quarter of them truncated | 70 files | Both versions accept the same 20. c6df0b5 shared private text from one file, the new loader from none. |
| Moved, renamed, linked, gzipped and partitioned text files; pipes; `psql` output; `metadata.private` | About 30 scenarios, and about 20 commands after each upgrade | Finds 2 to 4, 6 and 7. The other site found no path by a query, term, identifier or filter. |
| `load --dry-run --chunk-size 1000` of SciFact abstracts as CSV | 10 GB, 6,556,346 rows, 14,142,398 chunks; one run | A peak of 134 MiB of memory, and 10.6 GB in `$TMPDIR` when last sampled. 1,250 s, with 1,072 s of CPU time. |

## Fixed

1. **`except_ids` lost chunks.** Each id went only to its own shard, and a legacy row's chunks are in others, so a spared row kept only its first chunk. The gateway now
   adds the marked chunks of the excepted ids. Sending every id to every shard needs no lookup, but multiplies a 64 MiB body by the shard count.
2. **`tenbridge delete PATH` and `delete --case PATH` exited with 0, and the file stayed shared.** Both are how c6df0b5's manual deletes a text file. They now fail and name the
   opaque id. They do not delete it, because a path within a directory need not be unique. A delete now reads its ids first, and looks up only the absent ones as paths.
3. **A stored file that was loaded through another directory got a second document.** So loading one file with `--default-flag true` exited with 0, and left the shared
   copy. This affected every id that is not derived from the present path and key: those of earlier releases, of moved files, and of a former `pseudonym_key`. The loader now looks up the
   path within each directory above the file, and accepts such a document only for an equal `source`. An index of `source` would need one lookup, but changes the term files.
4. **A private `x.txt` that became `x.md` was shared.** c6df0b5 kept the flag, because both had the id `x`. The other suffix is now a former path, unless a file has it.

Fix 3 costs three lookups per directory level and file. Seconds for 5,000 files with 24,000 chunks, alternating:

| Directories above a file | Before | After |
|---|---|---|
| 4 | 9.9, 11.0, 11.0 | 11.9, 12.8, 14.9 |
| 11 | 11.0, 13.2, 12.0 | 17.5, 22.1, 18.4 |

## Open

5. A put or delete through the API keeps the chunks that 0.1.0 stored, because nothing tells them from rows such as `INV#2`. This is a known issue.
6. Fix 3 does not cover 0.1.0's files, which have no `source`. This is a known issue.
7. A file that moved to `private=true/` and gained text was rejected. c6df0b5 replaced the shared copy if the file contained its text, which is a guess that selects what is written.
   The file now replaces a copy whose `source` is its own absolute path with `private=false/`, if no file is there. A copy with another `source` or none may be an unrelated file's,
   so that case is still rejected, and the changelog lists it.

The API's deletion of a new file's path succeeds without effect, as for any unknown id; the changelog says so. A dry run does not detect training pairs without a document.
