# `--filter site=` widened `--only-site`, and three smaller faults

**Found by** an independent test of the clients.

| Symptom | Cause | Fix |
|---|---|---|
| A query reached a site outside `--only-site` | Both options were united | The filter may only narrow the list; otherwise it is an error |
| `search-batch` did not name missing sites | It ignored the error's fields | It prints them as `search` does |
| `audit export` was silent for reversed times or a misspelt kind | No check | Reversed times are refused, and an empty export prints its conditions |
| `{"site": {"eq": ...}}` got 400 | Only `in` was read | Both are read |

**Test.** `test_site_condition_only_narrows_the_listed_sites`, `test_audit_query_with_reversed_times_is_refused` and `tests/terms/test_search_features.py`.
