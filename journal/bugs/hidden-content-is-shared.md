# Text that a file's viewer hides was shared

**Found by** a tester. The manual admitted it for workbooks.

**Symptom.** Other banks found a name in a hidden DOCX run, outside a PDF's crop box, in a disabled layer, under a black rectangle, or in a hidden sheet or row. `load` exited with 0.

**Cause.** The readers took every stored character, and never read visibility.

**Fix.** A text file leaves hidden content out and warns. A table refuses the input, because a filter hides rows that belong to it, and skipping them would be a silent miss.
`--hidden-content` chooses. A hidden row that may be private is always read, since it may be the private version of a shared row. `screen` reads all rows.

A PDF has too many ways to hide text to list them, so each page is rendered at 72 dpi. A run of glyphs is hidden if their boxes have one colour. That one test covers
rectangles, white text, clipping, unpainted text and most layers, and keeps an OCR layer over its scan. Text under a picture or a labelled rectangle has contrast, so the page is rendered again without the text objects that a later shape overlaps, and the test runs on the difference.
For a layer over other content, that is done per text object.

**Trial.** Of 86 PDF files from pdfplumber's test suite, eight had hidden text. A look at their renderings showed white print marks, cropped tables, clipped cells, an icon over a word and OCR noise,
and one false result: a 0.5-point `l` that was drawn in the next pixel. The margin around a thin glyph is now one point, and that file is read whole.

**A tester's finds in the first fix.**

| Find | Cause | Now |
|---|---|---|
| A link cropped an A4 page to US Letter, or shared its cropped text | `FPDFPage_Flatten` replaces inherited boxes | They are set on the page first |
| The end of a scrolling form field counted as hidden | Its appearance is clipped | A text field gives its value |
| Red on green counted as hidden | The rendering was grey | It has colour |
| An e-mail's plain alternative shared what its HTML hid | Each alternative that added a word was kept | It is dropped if the HTML hides text |
| White DOCX text was shared beside any shape, or through a style | Doubt chose sharing, silently | Styles are resolved, only shapes behind the text count, and the remaining doubt gives a warning |
| CSS shorthands, specificity, `@media screen` and off-screen text were misread | Only simple rules were read | `extraction/css.py` reads them |
| An attached table, or a workbook as text, shared its private rows | Nothing looked for a flag in a text | The file is rejected (`loading/embedded_flags.py`) |

A reviewer then found that this rejected a form with `Account type | Private` above `Verified | Yes`. Requiring an id or text column, and ending the column at any other word, then shared a table with a `NULL` flag or other column names again.
Now `true` always counts, and `yes` or `1` below a line that looks like an export's header. A table of `Yes` and `No` with tabs or cells and only plain-word names is still taken for a form.
The override is `--default-flag false`, with a warning, because `--hidden-content load` would also share other files' hidden text. The reviewer's script ignores that warning, so its case with that option still fails.
Styles for print, dark mode or a phone also hid visible text; media queries are now evaluated for a desktop screen.

**Rejected.**

- Rejecting a text file with hidden content. Most marketing e-mails and many templates have some.
- Treating DOCX comments as hidden. Word shows them, and the manual promises them.
- Judging a glyph of another script whose font is not embedded: it renders blank on a machine without that font.

**Open at the time** were text under shapes and large pictures, and unpainted text; see [their fix](covered-text-is-shared.md).

**Cost.** See [the times](../document-extraction.md#times). The CPU limit of a PDF now applies per 32 pages, because its images are decoded.

**Tests:** the tests named `test_hidden_*` in `tests/loading/test_workbooks.py`, `test_word_files.py`, `test_pdf_files.py` and `test_emails.py`.
