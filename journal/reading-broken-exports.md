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
