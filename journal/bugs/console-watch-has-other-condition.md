# The console searched and watched other conditions than those typed

**Found by** a tester, in Chromium with three banks. The tests are in `tests/console/test_watch_conditions.py`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A watch of `Olga Petrova (customer 4471123)` gave no event for her name | The names were copied into an empty query, whose identifiers a watch requires | The query stays empty | `test_number_in_a_name_is_not_required` |
| Such stored watches were "current" | They keep their query | The page marks a watch whose query equals its names and has four digits, and replaces it on a click | `test_stored_watch_that_requires_the_number_is_replaced` |
| A label showed ignored words, a name twice and raw JSON, and did not say that a card number and a name are both required | It joined the request's fields | It states the condition, also beside the button | `test_label_states_the_condition` |
| `Maria Rossi, Nordvik Trading` gave a green "No match", and `resolved,false positive` excluded nothing | A comma separated only excluded terms, and only before a space | Each comma outside a number or quotes gives a notice with its reading. It always separates excluded terms. | `test_ambiguous_comma_gives_a_notice` |
| An open page stayed "current", without new matches | It loaded once | It loads every 10 s, shows the time, and keeps unchanged rows | `test_open_page_shows_new_events_and_failures` |
| A repeated search made a second watch, and a deleted one was still "Watching" | The control knew only its own click | It reads the user's watches before it creates one, and on a return to the page | `test_repeated_search_has_one_watch_until_it_is_deleted` |

The notices of a new watch appear below the link (`test_notices_of_a_new_watch_are_shown`).

**Options rejected.** Ignoring the query of such stored watches in the gateway: an API user may have meant it, and the documents that have the name without the number are not in the watch's baseline.
Splitting names at commas: `Rossi, Maria` would match every Maria.

**Cost.** Two requests per 10 s while the page is visible, and one list of watches per creation. Two tabs that create a watch at the same moment still make two.
A stored watch misses documents until its owner replaces it.
