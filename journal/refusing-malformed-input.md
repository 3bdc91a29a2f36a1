# Refusing malformed input

This replaces the line-by-line rejection of [reading-broken-exports.md](reading-broken-exports.md).

## Problem

The reader rejected a broken line, guessed which neighbours and which ids it affected, and let the rest be saved. Every guess had a
counterexample: a private version in malformed JSON, behind a stray quote or with a trailing delimiter left its earlier version shared.
A line with an unknown id or flag can belong to any row, so no selection is safe.

## Decision

Such a line raises `MalformedInputError`, and nothing is saved. The detectors remain, but only to refuse, so they need not find the
extent of a broken row. That removed the 64 KiB look-behind buffer, the lists of possible ids, and the second reading of the input.

| Question | Options | Choice |
|---|---|---|
| Rows longer than the header | Refuse all; accept empty surplus cells; accept them if every row has them | The third, since some exporters end every row but the header with a delimiter. `n1,He said, no,true,` has that shape too, so a true value to the right of the flag still refuses. |
| A trailer such as `(2 rows)` | Recognise it; require `--skip-footer` | The option. It refuses to skip a valid private row, because one file of a directory may lack its trailer. |
| A dump with a stray quote | Fall back per line, as before; commit to the first reading that works; decide per file | Per file. Committing early refuses a dump with `"Hello"` before `"Urgent" said`. Only tabs and `\|` pay for it, and only from the first opening quote until the literal reading fails. |
| A true flag without a usable id | Reject the row; refuse | Refuse: `7E+00` may be the private version of `7`. |
| An undecodable text file | Refuse; reject it | Reject. Its path gives its id and flag. |
| `NaN` in JSON | Parse the line again leniently; refuse | Refuse, and name the value. The line is not JSON. |
| `NULL` as a flag | Empty; unknown | Unknown, as before. Reading it as empty would share rows that were rejected. |

## A wrong guess: the old detectors can refuse unchanged

A false alarm used to cost one row, and now costs the input. I wrote 3,000 texts each of SQuAD, SciFact and BANKING77, wrapped at 72
characters, with `csv.writer`, in 6 column orders and with 4 delimiters. The first file was refused, because `V(x,y,z)` has the true flag `y`.

| Detector of a private line within a quoted value | Valid files refused, of 72 |
|---|---|
| Narrowed: the flag must end the line, and the line must start like an id | At least 14 (I did not count further) |
| Unchanged, but dismissed if most of the value's lines are no rows and the file has more properly quoted rows than such lines (chosen) | 0 |

Narrowing fails because any local pattern occurs in enough prose. The file as a whole is better evidence: a program that quotes other
values leaves no stray quote. The cost: a file that is otherwise quoted, with a stray quote *and* mostly unquoted line breaks before the next quote,
is read as quoted. Those bytes are also a valid export.

Two valid readings with different row counts need `--quoting`. Taken literally, that refuses `1,"Dear Sir` / `As agreed, we paid"` in a small file, so lines
that start like prose do not count.

## Comparison with c6df0b5 on generated files

40,000 files of one to four rows with delimiters, quotes and line breaks in their text; half were quoted properly, and half not at all.

| | c6df0b5 | Now | With `--allow-ragged-rows` |
|---|---|---|---|
| Unquoted files that share private text | 40 | 5, all among those 40, and each a valid export of other rows | 12 |
| Quoted files with a rejection or refusal | 83 | 77, of which 22 loaded before | Not measured |
| Quoted files that are silently misread | Not measured | 0 | Not measured |

The first version of the option shared text in 21 files. It had dropped the check for adjacent short rows, which is back for a private first row.

## Speed

Validation no longer overlaps the writes. CPU microseconds per row of 350 characters and 7 columns, without splitting, encoding or the inventory;
three alternating runs, each the best of 20 slices of 5,000 rows, on a 32-core machine with a load average near 19.
c6df0b5 also read every file a second time, which its column omits.

| Input | c6df0b5, read and map | Now |
|---|---|---|
| CSV without quotes | 22.8, 13.3, 14.5 | 7.1, 7.4, 7.8 |
| CSV, quoted text | 16.4, 13.5, 14.5 | 10.3, 9.5, 9.4 |
| CSV, quoted text of three lines | 34.8, 24.3, 27.4 | 13.5, 14.1, 14.8 |
| TSV | 18.6, 18.5, 18.3 | 6.8, 7.2, 7.4 |
| JSON Lines | 11.3, 10.0, 9.8 | 6.7, 6.7, 7.0 |
| Parquet | 8.9, 9.2, 8.4 | 5.4, 5.8, 6.3 |
| CSV with `--number` and `--date` | 28.6, 28.2, 27.9 | 9.4, 10.0, 10.2 |

Reading CSV without quotes fell from about 7.8 to 4.1: such a line is split with `str.split`, and never sees `csv.reader`. Mapping fell from about 6.5 to
3.3, through short paths for plain ids, flags and a single text column. The two conversions fell from about 14 to 2.5, through a pattern for plain amounts
and a cache of dates; the sample has only 28 dates, so timestamps gain less. What remains is interpreter overhead per row.
