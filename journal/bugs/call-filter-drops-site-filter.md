# A search's filter replaced the shared site filter

**Found by** an independent test of the clients. With `{"site": [own]}` in a retriever's `search_kwargs` or a batch's options, one
search with `{"kind": "fraud"}` went to every bank.

**Cause.** Options were merged by their top-level keys.

**Fix.** One function merges both: filters by field, and terms by concatenation. Refusing the combination would have broken a natural use.

**Cost.** One search can no longer remove a shared condition.

**Test:** `test_filter_of_one_search_keeps_the_shared_site_filter` in `tests/integrations/test_langchain.py`.
