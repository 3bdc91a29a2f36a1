# The console exported and continued another list than the one on the page

**Found by** a tester, in Chromium with three banks. The tests are in `tests/console/test_exports.py`.

**Cause.** The paging controls kept their own copy of the search's response, while the page changed what it showed without telling them.
Now each list has its own controls, and the page and the export select their hits with one function (`responses.js`).

| How it showed | Fix | Test |
|---|---|---|
| After a click on a bank's count, "Export shown hits" saved ten rows of other banks | That bank's list replaces all other hits, and has its own export | `test_export_of_shown_hits_follows_the_selected_bank` |
| "Show more" discarded a bank's list of 1,000 holders | It continues that list's cursor | `test_further_page_continues_the_list_of_the_selected_bank` |
| A grouped export had a case twice | The export compared ids, and the page cases. Both compare cases. | `test_grouped_export_lists_a_case_once` |
| After a cutover, one account's count listed the other account's holders too | The repeated search kept only the bank. It keeps the identifier too. | `test_selected_identifier_outlasts_a_cutover` |
| "Export all holders" failed for over 64 accounts | It sent them as `identifiers`. It pages through the query's `identifier_hits`, which also works beside names. | `test_holders_of_more_than_64_accounts_are_exported` |
| A file did not name its missing banks or notices | The column `warning`, also in `search --csv` | `test_file_names_missing_banks_and_notices` |
| Leaving the page cancelled an export, which still said "Exporting" | A detached element was taken for a replaced search. The search's number decides. | `test_export_continues_on_another_page` |
| A page that was refused for coverage named no bank, under a green banner. "Consortium" called the own bank unhealthy. | The error and the banner list the banks. A lack of other banks is named as such. | `test_refused_page_names_the_missing_banks` |

**Options rejected.** A comment line or a last row for the warning: a program would read it as a header or a hit, and sorting would move it.
Keeping the similar documents below one bank's list: the shown hits would then not be that bank's.

**Cost.** The warning is repeated in each row; a file without one has no such column. "Export all holders" also receives similar hits, which it discards. Their time was not measured.
