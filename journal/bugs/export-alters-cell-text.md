# A CSV export put apostrophes into ordinary text

**Found by** a tester, in the console and with `search --csv`. `screen --output` had the same fault.

**How it showed.** `Maria Rossi, +44 7700 900123` became `Maria Rossi,' +44 7700 900123`, and every bullet line gained an apostrophe.
A JSON list with a negative number was no longer JSON, the id `a,-1` no longer named its document, and CRLF became LF.

**Cause.** A spreadsheet that expects another delimiter starts cells within a text. So an apostrophe followed every `,`, `;`, tab and line break before `=`, `+`, `-` or `@`.

**Fix.** `loading/csv_cells.py` and `console/export.js` quote each cell that has any of those separators. That protects it in every reader that splits at commas, alone or with other delimiters.
The `csv` module left `a;=1` unquoted. A reader that expects no commas, such as Excel in a locale with a decimal comma, ignores the quotes. For it, an inner apostrophe remains
after `;`, a tab or a line break, but only before text that has the syntax of a formula:

- `=` or `==` and an operand;
- `+`, `-`, `@` or more `=`, if the rest of the line has a function call (`name(`), a reference to a file or program (`'!`, `!A0`), or ends the cell with an operator, which would join the next cell.

**Options rejected.**

| Option | Why not |
|---|---|
| Only a leading apostrophe | It was built first. `a;=1+1;` is then a formula for a reader that splits at semicolons, as `test_paging_and_screening.py` checks. |
| Quoting that holds under each delimiter | It does not exist. A cell's opening quote follows a comma. For a semicolon reader it is therefore literal, or closes a quoted field, so the text is unquoted either way. |
| A first line `sep=,` | It becomes the header in CSV libraries. |
| Tab-separated UTF-16 | It breaks every program that reads the export. |

**Check.** Both exports of 22 documents with ordinary, hostile and number-like cells were converted by LibreOffice Calc 7.4 with formula evaluation on. A control file ran its formulas in all four cases. Excel was not tested.

| Delimiters of the import | Cells that became formulas |
|---|---|
| Comma; or comma, semicolon and tab | None. The texts equalled the file's, except that Calc reads a lone CR as LF. |
| Only semicolon, or only tab | Only the ruler line `=====`, which calls nothing |

**Cost.** A text such as `a;=1` or a bullet line with `Smith(UK)` still gains an inner apostrophe. With the wrong delimiter, a spreadsheet may evaluate arithmetic such as `-2+3`.
The command line still prints control characters other than tabs and line ends as `\uXXXX`, and the report of `load --rejects` keeps the former rule.
A cell of 256 KiB took 9 to 72 ms in Python, for seven ordinary and hostile texts.

**Test.** `tests/console/test_exports.py::test_cells_keep_their_text`.
