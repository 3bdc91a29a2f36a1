# Operators in a filter value, and a query without words, got no notice

**Found by** an independent test of the clients. In the console, the values `aml OR fraud` and `!=aml` gave a green empty result.
`tenbridge search '???'` printed ten hits.

**Cause.** The console looked only for list separators, and only the console checked a query for letters.

**Fix.** An empty result in the console names a value that holds an operator, a range, a wildcard or quotes. Such values are not
refused, since a field may hold them. The gateway adds the notice `no_words`.

**Cost:** none. **Test:** new cases in `tests/console/test_search_outcomes.py` and `tests/terms/test_notices.py`.
