# The console showed a previous user's search

**Found by** an independent test of the console in Chromium. After a sign-out and another sign-in in the same tab, Back restored the first user's query and hits.

**Cause.** The back/forward cache keeps the page's `keptPages`, which any valid token resumed.

**Fix.** Kept pages belong to the session id and token that filled them. Clearing them whenever the page is hidden was rejected: the same user would lose a search on Back.

**Cost:** none. **Test:** `test_back_button_shows_the_next_user_nothing_of_the_previous_one` in `tests/console`.
