# The LangChain retriever discarded a filter

**Found by** an independent test with realistic exports. `TenbridgeRetriever(client=client, filter={"site": [own]})` searched every site.

**Cause.** LangChain's base class ignores unknown fields. The retriever also listed the notices that make an empty result an error,
and that list lacked `operator_ignored`.

**Fix.** The class forbids unknown fields, which also covers `terms`, `purpose` and misspellings. Accepting `filter` would have fixed
one name only. The retriever now lists the notices that cannot exclude a hit, so a new notice raises by default.

**Cost.** A program that passes an argument without effect gets a `ValueError`.

**Tests:** `test_constructor_refuses_an_argument_that_it_would_discard` and the next one, in `tests/integrations/test_langchain.py`.
