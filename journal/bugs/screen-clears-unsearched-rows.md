# `screen` cleared rows that it had not searched as meant

**Found by** testers. Each case gave exit code 0, which the manual defines as clear:

| Input | What happened |
|---|---|
| `NULL`, `N/A` or `\N` in one of several name columns | It became a word of the name |
| `#REF!`, a masked card number, `4.41712E15`, or a card number whose last digit a spreadsheet had replaced | It was searched as typed |
| Two short accounts in one cell | They were searched as one number, and `identifiers` gave no `ambiguous_identifier` |
| A skipped sheet, a file of 0 bytes, a row without a value | Nothing was searched |
| A possible match | The notice named no row, and was in no file |

By reading, an edit between two pages could also move a name into a chunk that the first page had listed.

**Cause.** The exit code depended on a list of known failures. Warnings of the reader were discarded, and notices were only printed.

**Fix.** Every warning, problem and notice is a line of the log, names its rows, and gives exit code 1. A cell with two readings is searched in both. A subject without a hit
in a list of several pages is searched again, so only a single page clears it.

A tester of that fix cleared more rows: a table above the header with a digit in a column name, a JSON field with another name, other wrong encodings and escapes, a list of names, and a number beside a name.
Rows above the header now count as data unless they look like a title, and a name with any unexpected symbol counts as damaged. Up to three names in one column above the header still pass as a title.
`--output /dev/null` deleted the device.

**Rejected.** Dropping `NULL`, which is also a family name. Reporting `ambiguous_identifier` in `screen`: it applies to most phone numbers without a hit, so no run would pass.

**Cost.** More runs exit with 1. `JOHN,NULL` also searches `JOHN`. A search of several pages costs one more query. In a column whose long numbers all end in zeros after 15 digits,
one without a Luhn digit is refused even if it is right; writing it in groups avoids that.

**Tests.** `tests/screening`, and the `test_screening_*` tests of `tests/terms/test_paging_and_screening.py`.
