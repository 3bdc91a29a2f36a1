# What became of the testers' leads

Testers of 0.2.0 and of its first fixes listed faults that they had seen once, or only read in the code. Each was looked at again on the code of 0.3.0.
A lead was run unless it says "read". "Fixed earlier" with a test's name means that this test shows the lead's input.

## Files

| Lead | Outcome |
|---|---|
| A flag column is named above the header | Fixed earlier: `test_flag_column_that_is_named_above_the_header_refuses_the_input` |
| An id or a text column spans merged cells | Fixed earlier: `test_rows_with_one_merged_id_do_not_replace_each_other`, `test_column_may_span_merged_cells` |
| PDF text under a black rectangle, or under a white one with new text | Fixed earlier |
| Unpainted PDF text over other text; underlined white text | [Fixed now](bugs/covered-text-is-shared.md), with transparent text, and white text that other text crosses |
| A PDF list box, a sticky note, a password field, red on green | Fixed earlier: `test_pdf_files.py` |
| Letter spacing of 0.2 em divides a name | Does not show |
| A page with only a small photo rejects its PDF | Stays: it may be an identity card. The message names the option. |
| One table cell per digit | Fixed earlier: `test_value_with_one_cell_per_character_is_also_stored_whole` |
| A card number that a workbook has rounded | Fixed earlier for tables and `screen`; [fixed now](bugs/small-faults-from-leads.md) for a workbook as text |
| Formats such as `000\-00\-0000` lose their zeros | Fixed earlier: `test_padded_number_is_stored_as_shown_but_keeps_its_id` |
| An inline image, a VML picture or a `data:` picture gives no warning | Fixed earlier |
| A quoted PGP block, UTF-16, wrong charset labels, `Reply-To` and `Sender` | Fixed earlier: `test_emails.py` |
| An e-mail without its closing boundary is rejected | Stays: a truncated one looks the same |
| `w:altChunk`, equations, diagrams, charts, drop-down fields, a dangling link, a deleted paragraph mark | Fixed earlier: `test_word_files.py` |
| `mso-hide`, a closed `<details>`, `!important`, `1em` within a size of 0 | Fixed earlier |
| A hidden row under `--default-flag true`, or with `--replace-cases` | Fixed earlier (read; `test_skipped_row_is_never_deleted`) |
| A file is edited and made private while its directory is renamed | Stays: it is rejected with exit code 1, and nothing proves that the stored file is its copy |
| `delete --case c-81` exits with 0 beside `C-81` | Fixed earlier (read) |
| Any text between two stored chunks counts as the same row | [Fixed now](bugs/small-faults-from-leads.md) |
| `load` gives up after 5 s if no gateway accepts its first connection | [Fixed now](bugs/small-faults-from-leads.md) |
| A record with the source `row` counts as caseless | Does not show (read): the change that it contradicted was reverted |

## Names, screening and exports

| Lead | Outcome |
|---|---|
| `Ilona and Peter Varga`, `1/VARGA` `1/ILONA`, the typed `Ilona Varga 1975` | [Fixed now](bugs/names-miss-without-notice.md): possible matches |
| `MARIA DELA CRUZ`; the cell `['Carla Bianchi', 'Zoe Katzmann']` | [Fixed now](bugs/names-miss-without-notice.md): hits |
| 64 names of five words exceed the table's size | Stays (read): the error says so, and `screen` divides by size. The manual now has the limit. |
| `screen` exits with 0 beside possible matches, keeps an earlier output, or replaces a device | Fixed earlier: `test_paging_and_screening.py` |
| `screen --resume` reuses results of any age | [Fixed now](bugs/small-faults-from-leads.md) |
| `search-batch` exits with 0 for a query of only stop words | [Fixed now](bugs/small-faults-from-leads.md) |
| `search --csv` and `screen` write no byte order mark | Stays: a mark would rename the first column for the programs that read these files today |
| "Export all holders" is grouped by case | [Fixed now](bugs/small-faults-from-leads.md) |
| `;+LOG10(5)` and `;+HYPERLINK (…)` are not escaped | [Fixed now](bugs/small-faults-from-leads.md) |
| An export without rows has no cell for its warning | Stays (read): the exit code, or the page and the file's name, say it |
| `--group-by-case` exits with 1 for `not_grouped` | Stays (read): the answer is not what was asked for |

## Commands and the manual

| Lead | Outcome |
|---|---|
| `status` exits with 0 while the nodes are dead | Fixed earlier: `test_status_fails_while_the_nodes_are_dead` |
| `consortium` and `access list` exit with 0 beside a missing bank | [Fixed now](bugs/small-faults-from-leads.md) |
| `status --coordinator` ignores a dead gateway | Stays (read): the coordinator knows no gateways, and the bank's own `status` fails |
| `backup install` as root leaves files that the node cannot open | [Fixed now](bugs/small-faults-from-leads.md) |
| The manual's reconciliation deletes files and CRLF ids | Fixed earlier: `load --reconcile`, `test_reconciliation.py` |
| `audit verify --head` refuses a host with two logs | [Fixed now](bugs/small-faults-from-leads.md) |
| etcd logs a warning for each request | [Fixed now](bugs/small-faults-from-leads.md) |
| A closed SDK client raises `RuntimeError`, as in the LangChain example | [Fixed now](bugs/small-faults-from-leads.md), and the example too |
| Moving a node needs a restart; `etcdctl` needs the kit's certificate; no page installs only the command or removes a gateway; `benchmarks` needs a clone | The manual now says so (read) |
| No alert for a failing webhook; an idle gateway lacks OIDC keys | Fixed earlier (read): `WebhookFailing`, [the keys](bugs/idle-process-lacks-oidc-keys.md) |
| A watch of a bank that has left stays `current`; a webhook's password outside Latin-1 | Fixed earlier (read) |
| A webhook's `%2F` and `HTTPS_PROXY`; a watch's exclusion per chunk; the delay of a joining bank | Still showed (the first by a run), and went to the work on [watches](watches.md) |
| A poller that is cut off; a late reply's offset; a long match; a baseline that holds its matches; a joining bank's older documents | Fixed earlier (read): [clocks and history](watch-clocks-and-history.md), [the poller](bugs/watch-stops-unnoticed.md) |
| A restore imports no put times; a share filter hides an old match | Open (read): the known issues of watches |
| Consecutive baselines rewind a lane; a step indexes up to 16 rows again | The code is unchanged (read). They only delay events, and were not run. |

## Servers

| Lead | Outcome |
|---|---|
| `StateFile` keeps a superseded value | [Fixed now](bugs/small-faults-from-leads.md) |
| Three child processes can import a module of the working directory | [Fixed now](bugs/small-faults-from-leads.md) |
| A malformed etcd reply ends an election; a renewed certificate with another key type is not served | [Fixed now](bugs/small-faults-from-leads.md) |
| A complete request before a partial one and a FIN gets no response | [Fixed now](bugs/small-faults-from-leads.md) |
| A request beside malformed bytes gets only the 400, and one behind `Upgrade: h2c` no answer | Stays (read): aiohttp's parser drops them, and neither is applied |
| A damaged `feature-level` or `send-terms` file | Fixed earlier (read): [the level](bugs/damaged-level-file-reads-as-level-1.md), [the terms](bugs/unreadable-policy-ranks-densely.md) |
| `FileResponse` depends on uvloop's lack of `sendfile` | Does not show with the installed release (read) |
| A case deletion's record lacks ids; a watch's record lacks its names; an invisible purpose | Fixed earlier: [audit commands](bugs/audit-commands-omit-logs.md) |
| A cancelled second copy of a search has no record | Stays: it discloses nothing, and the manual says so |
| A share filter matches inside nested lists | No fault (read): a list matches if any element does, as in every filter |
| A round trains on a document that became private after its sample | No fault (read): the round read it before that write. The manual now says so. |
| `audit export` omits a removed node | Fixed earlier. It exits with 1 for about 20 s, and then has the node's records. |
| `audit export` omits a disk that was just lost, or a gateway of 0.2.0 | [Fixed now](bugs/audit-export-precedes-recovery.md). Through a gateway of 0.2.0, the other gateways stay unnamed. |
| A delayed decision can undo a later one | [Fixed now](bugs/late-feedback-watch-or-decision.md) |
| A refused `--accept-revived` forgets the items; `if_exists` adopts a revived record | [Fixed now](bugs/revived-record-escapes-the-reopening.md) |
| A stale plan on emptied disks loses later restrictions | Does not show: the site closed, with the later `default_private` |
| A gateway that returns after the first policy change loses the restrictions that only it knew | Open (read): it is the known issue of gateways that are stopped at the reopening |
| A spare deletes another node's shards; a loss drops `unwiped_nodes`; `delete` and a concurrent cancellation; a 400 after 100,000 errors; status omits spares; a repeated restore omits the reopening; a token expires between attempts | Fixed earlier (read) |
| A repeated `erasure_id` returns the earlier receipts | No fault (read): it asks for the same erasure |
| An excerpt can end before an IBAN's last two digits | Stays (read): it releases less than the document, and the approver chose it |

The later testers' leads on availability, quotas and certificates' dates could not give a leak, a loss or a wrong answer, and were not tried.

## Pages that disagreed

| Subject | Outcome |
|---|---|
| Watches and clocks; a receipt and a removed node; a retry after a restore into another shard count; removing a former user's watches; a cursor's rewritten hits | The product was fixed earlier, and keeps the stronger promise |
| `load` retries for two minutes; `audit verify --head` on any host; every SDK error is a `TenbridgeError`; a copy of the audit within 3 s | The product was fixed now |
| `screen` lists "every document" | The product now reports initials, titles and metadata. Nicknames and other scripts stay a known issue. |
| Only model updates leave a bank; vectors and text stay at home; one bank's update is never seen; deletes and the switch are unconditional | Open, in the [known issues](../docs/reference/known-issues.md), with their [attempts](bugs/manual-contradictions.md). P9 now links to them. |
| An answer within `timeout_ms`; writes without a coordinator; a demoted replica; gateway disks; a search that is filtered to reachable sites | Their exceptions are known issues, to which the promises now link |
| Access requests are as durable as documents, but a running restore imports none | Stays: importing them [reopened denied requests](bugs/restore-reopens-evicted-denial.md). The guarantee now says so. |
| A round's 2 s; `identifier_sites`; the number of coordinators; a text file's size; the entry after a resize; BM25 before a round; the public re-embedding rate | The pages now agree; no behaviour differed |

## The console

Each of the 19 faults that a tester found in the console has a test in Chromium. The tables of [exports](bugs/console-exports-other-documents.md), [watches](bugs/console-watch-has-other-condition.md),
[requests](bugs/console-request-pages-mislead.md) and [cells](bugs/export-alters-cell-text.md) name them, and each name exists in `tests/console`.

The CSV escaping was checked again in LibreOffice Calc 7.4 with 16 cells and formula evaluation on. Split at commas, or at commas, semicolons and tabs, no cell became a formula; the unescaped control had 1 and 4.
Split only at semicolons or tabs, the ruler line `=====` did, as before, and the control had 6 and 2. Excel was not tried.
