# Reading broken exports

## Problem

Three ordinary inputs shared private rows with exit code 0: a CSV row split by an unquoted line break, a TSV dump in
which one note starts with `"` and a later one ends with it, and a Parquet dataset partitioned by `private`. In each,
the reader produced a plausible row without its flag. The options below were compared on such examples, not on a
collection of real exports, so the rate of needless rejections is unknown.

## Short rows

| Option | Outcome |
|---|---|
| Reject every short row | Safe, but refuses files that omit their empty last cells, which loaded before |
| Reject a row that ends before `private` | Not enough. Under `id,text,private,branch`, the fragment `hung up,true,` reaches the column, with an empty cell. |
| Also reject adjacent short rows that fit into one row (chosen) | Covers that, and files without a flag. It rejects `1,a` followed by `2,b` under three columns, which is ambiguous. |

Surplus empty cells looked harmless, and are not: `n1,He said, no,true,` under `id,text,private,note` has the flag
`no`.

A fragment can be a valid row by itself: `n1,Dear Ms Lopez,` under `id,text,private`. The evidence comes later, as the
short line `is frozen,true`, so the reader holds back 64 Ki characters and rejects back to the nearest possible first line.
Rejecting back to the previous private row would be certain, but one broken row would then refuse most of a file.

Undecidable, because the same bytes are also valid rows around one bad row, or no bad row at all:

- The last line has the full width too: `Dear Sir,` and then `we paid, late,true`.
- Several valid lines precede the short one. Only the nearest is rejected.
- The flag precedes the text, and a continuation line has a valid or empty cell in that column.

## Quotes

| Option | Outcome |
|---|---|
| No quoting for tabs | Breaks the TSV files of spreadsheets, which quote line breaks |
| Reject every tab-separated value that spans lines | The same files are refused |
| Read the lines as rows whenever each has the header's width | A table pasted into a quoted private note becomes shared rows |
| Reject only when both readings are valid, and let `--quoting` decide (chosen) | Dumps and spreadsheets both load without an option |

Equal width is no evidence with commas: `1,"a, b` and `c, d",false` both have three fields. There the literal reading
must also find a private flag that the quoted reading lacks.

Requiring the header's width was wrong for private rows: with an omitted last column or one unquoted comma, they were
still merged into a shared row. A true flag inside the quoted value now suffices, unless a space precedes it, as in prose.

## Directories

Partition columns come from the whole absolute path. Using only the part below the argument would share the rows of
`load dataset/private=true`. Skipping every name with `_`, as Parquet readers do, would silently drop `_archive/notes.txt`,
so only Parquet files, markers and staging directories are skipped.

## Dates

`datetime.fromisoformat` cannot be tried first on any text: it reads `14.30` as 14:00:00.3. It now gets only text of
the ISO shape. Zone abbreviations other than UTC and GMT are rejected, since CST names several zones. Currency codes
come from a list, because any three letters would also drop the `MIO` of `12 MIO`.

## The loader's rules as implemented

### Columns

Column names ignore letter case, and treat spaces, dashes and underscores alike: `Account No` is stored as
`account_no`. The fields of a nested `metadata` object are stored unchanged.

| Option | Default column | Meaning |
|---|---|---|
| `--id` | `id` | A string or an integer. Without this column, ids are [derived](../docs/how-to/loading.md#derived-ids). `NULL` and a rounded number such as `1E+15` reject the row, or refuse the input if the row is private. |
| `--text` | `text` | Repeat it to join columns. Ranking sees only this text. |
| `--case-id` | `case_id`, or `metadata.case_id` | Stored as `metadata.case_id`. `81.0` is the case `81`, and `12.000` needs `--decimal-separator`. `NULL`, `\N`, `None`, `NaN`, `n/a` and `-` mean no case. |
| `--private` | `private` | `true`, `yes` or `1` hides the row from other sites and from training. `false`, `no` or `0` shares it. An empty cell, null or an absent column is [no flag](../docs/how-to/loading.md#private-rows). Any other word, also `NULL`, refuses the input. |
| `--metadata` | All others | Repeat it to keep only those columns |
| `--number` | | Stores `1,234.50`, `1.234,50`, `EUR 12.50` or `(12)` as a number, for range filters. A `--number` or `--date` column is always stored, also if it is part of the text. |
| `--date` | | Stores `13.02.2024`, `Feb 13, 2024`, `13-Feb-24` or `13FEB2024` as `2024-02-13`. A time may follow, such as `2:30 PM`, `14:30:00 UTC` or `14:30 +01:00`. Two-digit years are 1950 to 2049. `2024-03-15-05:00` may end in a UTC offset, and rejects the row; `15.03.2024-05:00` ends in a time. |

Every column that an option names must exist in every file, or in its `NAME=VALUE/` path. A text file has no columns, so pass `--format csv` for a table
in a `.txt` file. A JSON line may omit a field that another line of its file has, except that of `--private`.

A row without a `private` value refuses the input if a similar column or a field at any depth may hold its flag, such as `privat`, `PRIVATE_FLG` or
`metadata.private`, also within JSON text. A false or empty value never does. Select that column with `--private`, or with `--metadata` if it is no flag.
That exempts no field within the column: give such rows a `private` value.

CSV values outside `--number` and `--date` columns stay strings, so account numbers keep their leading zeros. An ambiguous value rejects its
row: `1.234` needs `--decimal-separator point|comma`, and `01/02/2024` needs `--date-order dmy|mdy`. In number
and date columns, `n/a`, `NaN`, `null` and `-` are missing values. A null of JSON Lines is stored as null.
A stored number that a double would change, such as `99999999999999.99`, rejects its row. Integers are exact.

With `--training-pairs`, the columns are `query` and `document_id`, or those given by `--text` and `--id`.

#### Spellings of an id

CSV drops whitespace around an id or a case, unless a stored document has the id exactly as written. Other formats keep it.
A row is rejected if it is stored only in another spelling: `901` for `901.0`, the reverse, or with other padding. So are all such spellings within one input, unless each is stored.

`tenbridge delete` deletes exactly what it is given. It fails if only such a spelling, or one without quotes, is stored, if a case remains with other spaces at its ends,
or if a shard does not answer the lookup of an absent id's other spellings.

### Validation and writing

`load` checks all input against the site before it writes. `--dry-run` stops there, with the same errors and counts,
except that it cannot detect a training pair without a document. The exit code is 1 after a refusal or a rejection.

| Fault | Result |
|---|---|
| A structural error, which leaves a row's id or flag unknown: malformed JSON, a wrong number of CSV fields, an unknown flag, an unreadable file | The input is **refused**: nothing is saved, because that line may be the private version of any row |
| The input does not have the number of rows given by `--expect-rows N`. Repeated and rejected rows count; headers and empty lines do not. | Refused |
| An invalid value in a well-formed row, or a conflict with a stored document | That id is **rejected**, in all its versions. Its stored copy stays as it is, also if the row is private. The other rows are saved. |

The first 20 rejected rows are printed as `FILE:LINE: reason`, and `--json` lists the first 1,000. `--rejects FILE` writes all as CSV, with the columns `file`, `line`, `id`, `code` and `detail`,
and an apostrophe before any cell that a spreadsheet would read as a formula or number.

`$TMPDIR` must hold the uncompressed input, plus about 100 bytes per row, in unlinked files. They hold private text, so use an encrypted disk.
Memory does not grow with the input, except that `--replace-cases` holds the ids of its largest case.

#### Repeated ids

Of rows with one id, only the last is sent, with the last non-empty flag, and the summary counts the others. If a directory's files disagree about an id's content or flag,
the input is refused. List them from oldest to newest instead; a pattern such as `exports/*` is such a list, in the shell's order.

#### Rows without a flag

| Row | Default | `--default-flag false` | `--default-flag true` |
|---|---|---|---|
| With an id, or a text file | Keeps the stored flag. A new one is shared, unless the policy has `default_private`. | The same | Private |
| [Numbered](../docs/how-to/loading.md#derived-ids), and stored unchanged | Keeps the stored flag | The same | Private |
| Numbered, and new or changed | Shared if the site holds no private document. Otherwise the input is refused, because a private row may have moved here. | Shared, unless the private row at its position has its text | Private |

A new row without a flag also refuses the input if its text starts like that of a private document that its cases lack in the input, and
either the row is a text file, or the document is numbered and you pass `--replace-cases`. Either value of `--default-flag` decides.

### Directories

A directory is read recursively, each file by its suffix, in the order of the names, with `day=9` before `day=10`. Timestamps, UUIDs and ULIDs compare
as text, so `20240314183000` is before `20240315`. That order numbers [rows without an id](../docs/how-to/loading.md#derived-ids), but never decides between [versions](../docs/how-to/loading.md#validation-and-writing).
A file of another type refuses the input. A text file that cannot be decoded is rejected alone.

| Path | Effect |
|---|---|
| `NAME=VALUE/`, anywhere in a file's absolute path | A column of all its rows, as in a partitioned dataset. The value is a string. A row's own value wins, but a `private` flag that differs from the path's refuses the input. An `id=VALUE/` gives its id to one row; with further rows without an id, that id is rejected. |
| Hidden entries, Office's `~$` files, and uncommitted output such as `_temporary/` and `_staging/` | Skipped. Refused if a pattern such as `output/*` selects that output. |
| Other names that start with `_`, and all below them | Parquet files and files without a known suffix are skipped |
| A Delta Lake, Hudi or Iceberg table, or a part of one | Refused, because its files include deleted rows |

### Malformed CSV

An export that does not quote a line break or a delimiter moves cells into other columns, which could share a
private row. Each of these refuses the input, with `FILE:LINE: cause`.

| Input | If the file is as intended |
|---|---|
| A row lacks a named column, or only some rows have empty cells beyond the header | `--allow-ragged-rows`. Rows must still reach their id, flag and first text column. |
| A row has a value after the last named column | Name that column |
| A trailer, such as `(2 rows)` or `T\|1` | `--skip-footer N` skips the last N non-empty lines of each CSV file, but no valid private row |
| A row of another width is not private, but has a true value where a shifted flag would be | Give it the header's width |
| The file ends, without a line break, where a `private` value would start, so it may be truncated | End it with a line break |
| A second header with other columns, or on the last line of the previous file | Save each table in one file |
| A line may continue a private row: it starts like prose (`we paid, late`) after one like `n1,text`, or it completes a short row | `--quoting standard` |
| An unbalanced quote, unless the file has tabs or `\|` and is valid with plain quotes, as a database dump is | `--quoting none` |
| The file is valid both with quoted values and with plain quotes, but has other rows. Lines that start like prose do not count. | `--quoting standard` or `none` |
| A quoted value has lines that read as rows, or as a private row. Prose is exempt in a file with many other quoted values. | `--quoting standard` or `none` |

`--quoting none` reads every quote as a plain character, and `--quoting standard` as in RFC 4180. Escapes such as `\n` are loaded as written, with a
warning for tabs and `|`. A broken row whose lines all look like rows is also a valid export of several rows, so prefer exports that quote.
`--allow-ragged-rows` makes more such lines valid.

### Chunks and cases

`--chunk-size N` splits text into chunks of up to N characters, at a paragraph, line, sentence or word boundary.
Text files are split at 2,000 by default, and table rows only with the option. A row is one [record](../docs/reference/api.md#records), and is rejected beyond a record's limits.
A row without a case gets no `case_id`.

No chunk starts or ends inside an [identifier](../docs/reference/filters.md#identifiers) that fits in one. Except after a blank line, a chunk
repeats about the last 100 characters of the previous one, or 40% of N if that is less, so a name or phrase of
that length is whole in some chunk. A match in the repeated text is a hit in both chunks.

#### Replacing cases

With `--replace-cases`, once all input is saved, `load` deletes the other documents of each case in the input, and
reports their number. Give all files of a case to one command.

A file that is truncated after a valid row looks complete, and a deleted document loses its flag. So the input is refused if a private document would be
deleted, unless you pass `--expect-rows`, or every argument is a gzip, Parquet or XLSX file, which detect truncation. Take N from the exporting system, not from the file.
If such a document becomes private during the load, `load` stops before it deletes it.

| Situation | The case's other documents |
|---|---|
| A case is not in the input | Stay |
| An [earlier release](../CHANGELOG.md#rows-and-files-of-earlier-builds) may have derived their case from a file name or an id | Stay |
| Any row is rejected | Stay for all cases, which the summary counts. Fix the rows and load again. |
| A stored case differs only in the spaces at its ends | Stay, and that case is reported as rejected |

#### Legacy chunks

`load` refuses the input if a stored `ID#N` may be either a [legacy chunk](../docs/reference/api.md#records) of a loaded row or a row of its own. List such documents with `--rejects FILE`,
then pass `--legacy-chunks delete` if they are chunks, or `keep` if they are rows. The [upgrade notes](../CHANGELOG.md#rows-and-files-of-earlier-builds) give the rules.

### Derived ids

Without an id column, the rows of a case are numbered `CASE/1`, `CASE/2` and so on. A file with only the new rows of
a case therefore needs an id column. Give such rows a [flag](../docs/how-to/loading.md#private-rows).

| Situation | Result |
|---|---|
| A numbered row would replace other text or metadata | Rejected, unless you pass `--replace-cases` |
| It would do so with `--replace-cases`, and any row is rejected | The input is refused: that content may be the only copy of the rejected row |
| A new numbered row has the text of one in another spelling of its case, such as `12/1` for `12.000/1` | Rejected |
| A derived id is that of a document in another case, or of a row of the input with an id column | The row with the derived id is rejected |
| Another command writes a numbered id between its validation and its write | The load stops. Repeat it. |

#### Text files

Other banks see ids, and a path often names a customer. So a new file gets an opaque id such as `file-3f9c…`, a digest of its absolute path that nobody can test without
the site's [`pseudonym_key`](../docs/reference/configuration.md).

To find a file's id, filter on `metadata.source_path`, its path within the loaded directory. Other banks see that field only if it is in `released_fields`.
If two files share that path, as in `load jan feb`, the first has `notes.txt` and the second `feb/notes.txt`.
`tenbridge delete` of a path, as an id or a case, fails and names the id. The API treats the path as any unknown id.

A file that an earlier release stored keeps its path as its id. To hide that path, note the flag, delete the id and load the file again.

| A stored document | Result |
|---|---|
| Was loaded from the same absolute path, through any directory | The file replaces it, also if `pseudonym_key` has changed, or if it was overwritten through the API |
| Has the same path within another directory, and the same text and case | The file replaces it, so a directory can be moved |
| Has that path and other text, and belongs to no other file of the input | The file is rejected: it may be a new version, or unrelated. If it is a new version, pass `--replace-cases`. Otherwise load both with one command, or load their common directory. |
| Was loaded from this absolute path with `private=false/` in place of `private=true/`, where no file is now | The file replaces it, also with other text |
| Has this path with `private=false/`, but was loaded from another directory; or the file's suffix has changed between `.txt` and `.md` | As for the same path within another directory |

A file that is otherwise renamed is a new file, and its former document stays.
