# A quoted CRLF was changed, a footer divided a name, and an id without its zeros got a second copy

**Found by** testers. All three were known issues without an attempt.

## A quoted CRLF was stored as LF

**Cause.** The file was read with universal newlines. **Fix.** CSV is read with its line ends, and the checks for broken rows accept all three kinds.

The first reload would then have changed the text of every such stored row, which removes its training pairs, ends its approvals and rejects a numbered row.
So a row keeps LF if that is its only difference from the stored one. **Cost:** such rows are read from the site at each load. Reading 100,000 rows, half of them with a CRLF, took 0.38 s of CPU instead of 0.34 s.

A tester found that the first version changed ids of two lines, so that a private row missed its stored copy, and that `screen` joined names at a lone CR. Ids, cases and screened cells now always have LF.

**Test.** `tests/loading/test_line_ends.py`.

## A header or footer divided a name between two PDF pages

**Cause.** An untagged PDF does not mark them, so they lay between the name's words. **Fix.** A line is a running one if the next or previous page repeats it near an edge, apart from one number, or if a gap separates it within the margin.
If such lines lie between the bodies of a full page and the next, and the first does not end a sentence, the two adjacent body lines are repeated at the end of the text.

**Rejected.** Moving the running lines: a wrong guess would divide other names, whereas a wrong repetition loses nothing. In nine pages from LibreOffice, with a header and a footer, all 2,499 pairs of adjacent words were found.
**Cost.** Two more lines of text for such a page.

**Test.** `test_header_and_footer_divide_no_name`.

## A shared row without its leading zeros got a second copy

**Cause.** It was compared only with the widths among the site's first 10,000 ids. **Fix.** The load lists as many further ids as it has numeric rows. If the site has more, every width up to 20 is looked up.

**Rejected.** Trying every width for a sample of the rows, which still misses a rare width. **Cost.** 20,000 numeric rows loaded into a site of 60,000 to 80,000 documents in 2.3 to 2.7 s instead of 1.1 to 1.4 s, in three alternated runs.
A full reload only lists the site, and other ids cost nothing.

**Test.** `test_row_without_its_zeros_gets_no_second_copy_at_a_site_of_any_size`.
