# Text under a shape, without a colour, or in an embedded table's private row was shared

**Found by** testers of the [first fix](hidden-content-is-shared.md), which left these as known issues. Probes of their leads added transparent text, and white text that a rule or other text crosses.

| How it showed, with exit code 0 | Cause | Fix |
|---|---|---|
| Unpainted, transparent or white PDF text was shared wherever other text or a rule crossed it | A glyph counted as visible if its box had any contrast | A page with more than black text is rendered again without its text. Adjacent glyphs are hidden if 70% of their background has their colour. Unpainted text counts as OCR only over an image or an outline, and only where that has contrast. |
| PDF text under a picture of over half the page was shared | It was taken for a scan above its OCR text | A scan must cover 90% |
| A workbook's cell under a filled shape or a picture was shared | Drawings were only read as text | Their anchors and the sizes of rows and columns give the covered cells, which count as hidden. So does a long text that extends under one, and all of a merged range. |
| A hidden cell was shared if an option named its column | Naming a column selected everything that was hidden in it | It selects only a hidden column |
| Text under a DOCX or HTML shape was shared | These formats give text no position | An opaque shape rejects a shared file, unless it is a rule or a check box. A text box, a shape behind the text and one in a header count only if they are black. |
| An embedded table of `Yes` and `No` shared its private rows | Plain headers were taken for a form | A form's cells are pairs, with `Private` as a value. Any other header counts, and so does a column that is mostly flags. Among other numbers, `1` is a count. |

Files that LibreOffice wrote with a black rectangle gave those results as DOCX, XLSX and PDF.
Of 203 files from the test suites of pdfplumber, mammoth and calamine, none is newly rejected. One lost a dot, and one 16 of 13,129 words: white chart labels, which extended beyond their bar on the page that was viewed.

**A tester's finds in the first version.** It judged a PDF's text object as a whole, which shared a few highlighted words under a label, and ignored stroked text. It exempted framed white boxes, grey ones, thick lines, and black shapes behind the text or in a header.
It followed a cell's text only to the right, and rejected a table of counts and an HTML rule. Those scripts pass now, except for a form with three columns, which is the same text as a table with a private row.
Nor does one pass whose OCR text is painted under a scan of 77% of its page. That equals a covered text, so it stays rejected, but the message now names `--hidden-content load`, which loads it.

**Rejected.**

- Rendering DOCX with LibreOffice. It is no dependency, and its layout is not Word's, so it would name other words than those that the author covered.
- Leaving out the paragraph that anchors a shape. The shape may lie anywhere on the page, and a heuristic must not select what is shared.
- Rejecting every text box and picture in front of the text. Letterheads, signatures and stamps are such shapes.
- Comparing the page with and without each text object. White text over black text changes the page too.
- Hiding the cells under a chart. A spreadsheet program inserts it over its own table, which it shows.

**Open.** A cell under a chart. Text under a DOCX picture or under a text box that is not black. Unpainted PDF text over a picture, and any text under a picture of a whole page: these are the bytes of an OCR layer, and only OCR could compare them.
A table with two plain headers and one row is the same text as a form, and is shared; a form with three columns is rejected. Each has an expected failure in `tests/known_issues/test_loading.py`.

**Cost.** A DOCX file with a coloured bar or an empty white box in front of its text needs `--hidden-content load`. The least CPU time of five runs, on a busy machine: a black PDF page took 12 ms before and 13 ms now, with the [joined lines](layout-and-ids-lose-text.md); one with two colours 18 and 26 ms. Two of three runs of the new code were slower, at up to 24 and 33 ms.

**Tests.** `test_hidden_text_is_loaded_only_on_request` and `test_picture_over_most_of_a_page_hides_its_text` in `test_pdf_files.py`, `test_shape_that_may_cover_text_rejects_a_shared_file`, `test_opaque_layer_rejects_a_shared_message`,
`test_cell_under_a_shape_is_hidden`, `test_option_that_names_a_column_shares_no_hidden_cell_of_it` and `test_private_row_is_recognised_under_plain_headers`, all in `tests/loading`.
