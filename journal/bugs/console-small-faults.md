# Smaller faults of the console

**Found by** an independent test of the console in Chromium. The tests are in `tests/console`, unless stated.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The own bank's outage was blamed on the coordinator | Every `unavailable` was taken for the coordinator's | That needs an answer of `/v1/status` | `test_outage_of_the_own_bank_is_not_blamed_on_the_coordinator` |
| A rejected round was green, the rollout timeout read as an estimate, and the footnote named the wrong baseline | Rows ignored the version's state and the banks' own estimates | They use both | `test_rejected_round_and_rollout_timeout_are_named` |
| A failed "Show older requests" looked like the end of the list | The button was removed before the call | It returns beside the error, and errors scroll into view | `test_older_requests_can_be_asked_for_again_after_a_failure` |
| A holder of large documents could not be listed | `k` was always 1,000 | It is halved until the response fits | `test_holder_of_large_documents_is_listed` |
| `???` gave arbitrary hits, and the value `aml, fraud` a green "No match" | Neither was checked | The first is refused, and the second gets a notice | `test_console_refuses_a_query_without_a_word` |
| A grouped case appeared twice | The two lists were compared by id | They are compared by case | `test_grouped_case_is_listed_once_beside_an_identifier` |
| One failed check discarded a valid token | Every error led to the sign-in | Only a 401 does | `test_failed_check_during_a_reload_keeps_the_token` |
| A preview split an emoji | It cut UTF-16 units | It cuts graphemes | `test_holder_of_large_documents_is_listed` |
| A review kept outdated text | A stale revision only showed an error | The review is opened anew, with nothing selected | `test_review_shows_the_new_text_of_a_changed_document` |
| A slow review opened over another page | The page was not checked after the call | It is | `test_slow_review_does_not_open_over_another_page` |
| An excerpt of only `[redacted]` counted as a release, and a blocked bank "refused the request" | The gateway tested for an empty string | It ignores markers and spaces; the reason names closing and quotas | `test_invalid_input_is_named` in `tests/access_requests` |

**Cost.** Listing a holder of large documents takes up to five searches.
