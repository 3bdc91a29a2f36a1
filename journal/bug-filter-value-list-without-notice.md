# A list or operator in a filter value gave a plain "no match"

**Found by** an independent test of the clients. `--filter kind=aml,fraud` printed "No hits" without a notice, and `aml/fraud`, `aml fraud` and `am%`
gave a green banner in the console. `{"amount": [5000, "10000"]}` silently missed the number 10000.

**Cause.** Only the console had such notices, from two lists of known syntax. `type_mismatch` compared the types of a whole list, so one usable value hid the others.

**Fix.** The gateway adds `literal_value` to an empty result if a value for a text field is anything but one word. The console's lists are gone:
extending them would have missed the next spelling. A string alternative for a field without text gives `type_mismatch`, unless it spells another alternative.

**Cost.** A true absence of `New York` has the notice too. The LangChain retriever, whose filters are structured, therefore still returns an empty list for it.

**Tests.** `tests/terms/test_notices.py` and `tests/console/test_search_outcomes.py`.
