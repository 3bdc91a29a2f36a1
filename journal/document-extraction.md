# PDF, Word, e-mail and workbooks

## Problem

`load` refused the formats in which case files arrive. Their parsers are large, partly native, and can be made to use any amount of memory or time by a small file.

## Decisions

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Isolation | One child process per load, with `RLIMIT_DATA` and a CPU timer whose signal ends it. It is started again after a failure. | A process per file would pay about 0.2 s for each. A wall-clock limit would reject good files on a busy machine. |
| PDF | pypdfium2, after flattening forms, whose values are not page text | pypdf and pdfminer parse in Python. Neither was measured. |
| Workbooks | Tables, because exports have a `private` column. `--workbooks-as-text` is the other reading. | Choosing by the header would let a misspelt column share private rows as one text. |
| Their library | openpyxl, streaming, after one pass of expat for merged ranges and formulas without a result. Both would read as an empty flag. | A reader without number formats loses the leading zeros of accounts. |
| A partly scanned PDF | Rejected, unless `--allow-scanned-pages` | With only a warning, "no match" would be wrong for those pages. |
| An unreadable attachment | A warning, and its name in the text | Rejecting the e-mail would lose most mailboxes to one image. |

## What trying bad files showed

- PDFium repairs a truncated file, and reads a page with a damaged stream as blank, both without an error. So the end marker and each zlib stream are checked first. Seven manuals of up to 1M characters pass.
  Damage to an uncompressed or encrypted stream still goes unnoticed.
- libxml2 reports exhausted memory as a syntax error with code 2.
- A 9 MB PDF that expands to 2 GB and a 1.4 MB one with 6 million text objects were each refused in under 4 s, at 1,034 MiB.
- A workbook with a cover sheet was refused. A short sheet with one cell per line cannot hold a row, and is now skipped.

## Times

`tenbridge load` into one node on a busy machine, two runs each:

| Input | Seconds |
|---|---|
| 2,000 text files of 500 words | 5.1, 4.4 |
| As PDF | 13.1, 11.4 |
| As e-mail | 10.7, 10.1 |
| As DOCX | 40.0 with `docx.Document`, which parses the styles; 13.8 without |
| 100,000 rows of CSV | 7.6, 6.5 |
| As XLSX | 19.7, 15.5 |

Release 0.3.0 renders each PDF page to find [hidden text](bugs/hidden-content-is-shared.md). `load --dry-run`, three alternate runs each at a load average of about 10:

| Input | 0.2.0, seconds | 0.3.0, seconds |
|---|---|---|
| 500 PDF files of 500 words | 2.2, 2.2, 2.3 | 10.1, 9.4, 9.6 |
| As DOCX | 2.6, 2.6, 2.5 | 2.0, 2.2, 2.1 |
| As HTML e-mail | 2.1, 2.0, 2.0 | 2.0, 2.0, 2.0 |
| 50,000 rows of XLSX | 3.2, 3.1, 3.3 | 3.4, 3.4, 3.6 |
| As CSV | 2.1, 2.6, 2.4 | 2.8, 2.3, 2.3 |

Half of a PDF's time is three `ctypes` calls per character, for its code, box and mapping. The rendering takes 2 ms.
That was in grey. In colour, and at a load average of 35 to 75, the PDF files took 14.2 to 15.7 s against 2.7 to 2.8 s, the XLSX rows 4.6 to 5.6 s against 3.9 to 4.3 s, and the CSV rows 3.0 to 3.6 s against 2.5 to 2.9 s.

Files are extracted one at a time. Several child processes would divide the difference from text files, and were not built.
