# Extraction dropped or joined whatever it did not know

**Found by** two testers, in 14 reports.

**Symptom.** With exit code 0, e-mails lost addresses and attachments, DOCX files lost diagrams and joined a name to a text box, and PDF files stored a stamp in place of a scan,
a placeholder in place of a portfolio, or glyph numbers in place of text.

**Cause.** Each reader listed what separates words and what holds text, and treated the rest as inline and empty.

**Fix.** The defaults are inverted.

| Format | Now |
|---|---|
| HTML | Lexbor (`selectolax`) builds the tree as a browser does. Only listed inline elements join words. |
| DOCX | Likewise. Shapes follow their paragraph. A value with one table cell per character is also stored whole. Only the needed parts are opened, so python-docx and its failure on a dangling link are gone. |
| E-mail | Headers are decoded as text, not parsed as addresses. Charset labels map to their Windows supersets. Every part is read or reported, also an inline image. |
| PDF | A page is judged by the text between its margins, its images in page coordinates, its outlines and its unmapped glyphs. Comb fields and list boxes give their values. A full page ends no paragraph. |

A later tester found Arabic words reversed in Chromium's PDF files, and names divided by the line folding of an invitation. Glyph positions now decide the order, and such parts are unfolded.

`names` also allows `*` and a reply's `>` between words.

**Trial.** Release 0.2.0 and this change read 308 files from the test suites of pdfplumber, mammoth, calamine and Ruby's mail, and their words were compared. That found three faults of the change:
an extension element within a cell, crop marks that counted as outlines, and the thin glyph of [hidden content](hidden-content-is-shared.md). One PDF is newly rejected, for a page that is an image.

**Rejected.** `html.parser` reports no implied end tags, which hidden elements need. No RTF parser was added: such a part gives a warning.
An e-mail without its closing boundary stays rejected, because a truncated one looks the same.

**Open at the time** was a name that a running header or footer divides; see [its fix](layout-and-ids-lose-text.md).

**Cost.** One more dependency, and [time](../document-extraction.md#times). A logo in an e-mail now gives a warning.

**Tests:** `tests/loading/test_emails.py`, `test_word_files.py` and `test_pdf_files.py`.
