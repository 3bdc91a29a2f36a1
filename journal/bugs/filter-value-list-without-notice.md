# A list or operator in a filter value gave a plain "no match"

**Found by** an independent test of the clients. `--filter kind=aml,fraud` printed "No hits" without a notice, and `aml/fraud`, `aml fraud` and `am%`
gave a green banner in the console. `{"amount": [5000, "10000"]}` silently missed the number 10000.

**Cause.** Only the console had such notices, from two lists of known syntax. `type_mismatch` compared the types of a whole list, so one usable value hid the others.

**Fix.** The gateway adds `literal_value` to an empty result if a value for a text field is anything but one word. The console's lists are gone:
extending them would have missed the next spelling. A string alternative for a field without text gives `type_mismatch`, unless it spells another alternative.

**Cost.** A true absence of `New York` has the notice too. The LangChain retriever, whose filters are structured, therefore still returns an empty list for it.

**Tests.** `tests/terms/test_notices.py` and `tests/console/test_search_outcomes.py`.

**Regressions, fixed.** The next test of the clients found a false `literal_value` for words with combining marks, a false `type_mismatch` for a date beside
`"null"`, and no notice for `!=x` on a field of nulls. Marks now belong to a word, an ISO date is no text alternative, and such a field counts as text.

A test of that change found three more. The date check read only a prefix, so `2024-03-01..2024-03-31` beside a date had no notice; it now uses
the filter's own parser. A joiner at a word's edge had none either. A value with a million distinct characters held the event loop for 1.3 s, so
a field's non-ASCII values now get the notice unexamined above 4,096 characters in all.
