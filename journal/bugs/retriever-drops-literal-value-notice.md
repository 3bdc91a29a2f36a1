# The retriever dropped the notice for a list inside a filter value

**Found by** an independent test of the clients. `{"kind": "aml,fraud"}` gave `[]`, which a chain takes for "no match".

**Cause.** An empty list has no metadata, and the retriever ignored `literal_value`, because a correct search for an absent `New York` has it too.

**Fix.** With that notice and no hits, the retriever raises if a value is written as a list or operator, and otherwise logs a warning with the notice's code.
`ambiguous_identifier` is logged too, so that an absent account with a leading zero in `terms` still gives `[]`.

**Rejected.** Raising always would stop released programs at every absent name of two words. Searching the value's parts would tell more, but
adds a search to the user's quota and audit log.

**Cost.** An absent value that really has such syntax, such as `a|b`, raises. `aml, fraud` and `aml/fraud` are only logged: nothing tells them from
`Smith, John` and `N/A`.

**Tests.** `test_list_or_operator_in_a_filter_value_raises` and `test_absent_name_gives_an_empty_list_and_logs_the_notice` in
`tests/integrations/test_langchain.py`.

**Later.** The sites came to check lists themselves, and the retriever raised only for their `possible_match`. A tester then saw `!=aml`, `NOT aml` and `fraud/aml` give `[]` again, because no stored value
equals a part of a negation. The retriever now also raises if such a value has operator syntax. So the absent values `NOT REVIEWED` and `N/A` raise too, while `New York` and `2024/17` do not.
The test is `test_operator_that_no_stored_value_explains_raises`.
