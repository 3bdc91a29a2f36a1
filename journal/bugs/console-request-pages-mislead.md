# The console's access requests were duplicated, or ended without a message

**Found by** a tester, in Chromium with three banks. The tests are in `tests/console`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A document's second row sent a second request | The states were read once per list | A click reads them again | `test_second_row_of_a_document_sends_no_second_request` |
| So did a justification that was edited after a lost response | The idempotency key covers the body | An edited text is sent only if the owner lists no open request | `test_edited_justification_makes_no_second_request` |
| Reviewing a deleted document, or reading a withdrawn approval, showed nothing and lost the position | Both only reloaded the list | The row is updated, with a message | `test_review_of_a_deleted_document_says_so_in_its_row`, `test_reading_shows_its_progress_and_a_withdrawal` |
| "Read" showed no progress | | It says "Loading…" | The latter |
| A repeated decision had no confirmation | The failure had reloaded the list, which removed its row | The message appears above the list | `test_repeated_decision_is_confirmed` |
| An identical document "was edited", and the excerpt was lost | Each put is a new revision | The approval is sent for the new revision if its text and metadata are the reviewed ones | `test_excerpt_of_a_document_that_was_loaded_again_is_released` |
| "My requests" had an empty list of banks | `.field` overrode `[hidden]` | `[hidden]` is `!important` | `test_own_requests_have_no_empty_bank_list` |
| Errors named `full_text` or `exclude_terms` | Only details with `=` were reworded | Each detail is compared with the known phrases | `test_empty_release_is_refused_in_the_words_of_the_form`, `test_errors_name_the_fields_of_the_form` |
| Reading the own document `..` blamed a proxy | A browser removes that path segment, also as `%2E%2E` | `GET /v1/document?id=` reads it | `test_open_page_shows_new_events_and_failures` |

**Options rejected.** Sending the first justification again: if it had not arrived, the owner would get a text that the analyst has withdrawn.
`POST /v1/document-reads` for the id `..`: it is the loader's route.

**Cost.** One list of requests per click on "Request access", and one new route. A first request that is still in flight when its edit is sent can still make a second.
