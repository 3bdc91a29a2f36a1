# A search's condition replaced the shared one on the same field

**Found by** a tester of the connectors.

**Symptom.** With `amount >= 9000` in a retriever's or a batch's filter, a search with `amount < 10000` returned the amount 100. A search's `site` list sent its query to a bank that the shared list excluded.

**Cause.** [The earlier fix](call-filter-drops-site-filter.md) merged filters by key, and its test had only distinct fields.

**Fix.** Site lists are intersected. Two conditions on another field are sent under the keys `NAME` and `metadata.NAME`, which gateways of every release evaluate as separate clauses.
What one filter cannot express is refused: an empty intersection, a third condition, and two on `metadata.site`.

**Rejected.** Intersecting values or bounds in the client is wrong for a field that holds a list, where `"cash"` and `"wire"` can both match, and would repeat the gateway's rules for dates and numbers.

**Cost.** A search can no longer override a shared condition.

**Test.** `test_conditions_on_one_field_both_apply` and `test_conditions_that_cannot_both_apply_are_refused` in `tests/integrations/test_langchain.py`.
