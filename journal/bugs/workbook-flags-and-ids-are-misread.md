# A workbook's flag or id was misread, so a row was shared or lost

**Found by** two testers.

| Symptom | Cause | Fix |
|---|---|---|
| A flag formula from XlsxWriter shared its row | Its placeholder 0 counted as a result, and typed formulas were not checked | Any formula needs a result. If the file asks for a recalculation, a false or empty one refuses the input. |
| A Strict Open XML file had no rows | openpyxl skips what it does not find | The namespaces are converted, also for DOCX. A sheet or row that openpyxl would skip refuses the input. |
| `private` above the header's row was ignored | Those rows were skipped as a title | A title that resembles the flag is checked like a column name, also in CSV. A table there gives a warning. |
| Rows with the id `#REF!` replaced each other | Only `#N/A` was known | An error value in any language rejects its row as an id, case or text, also in CSV |
| Two rows with one merged id replaced each other | A merged value was copied unmarked | Both are rejected. A header that is merged over columns names one column. |
| `078-05-1120` lost its zero, and CR became `_x000D_` | Formats with separators and the format's escapes were not read | Both are. openpyxl's string table removes `_x005F_`, so it is replaced. |

**Rejected.** Refusing every formula of a file that asks for a recalculation: a writer may supply correct results, and only a false one can share a row.
Formatting ids and cases with separators: stored rows have the plain number, so a private correction would have gone to a new id.
Joining the rows of a merged id: their metadata may differ.

**Cost.** A true sum of 0 in such a file refuses it too. **Tests:** `tests/loading/test_workbooks.py`.
