# A batch failed searches because of its own request size

**Found by** an independent test of the clients. Of 64 searches with 0.5 MB of hits each, 32 failed with "lower k".

**Cause.** The searches of one request share the response limit, and the SDK treated that error as final.

**Fix.** The error has the field `max_response_bytes`. The SDK repeats such a search if another one of its request was answered, so every
repetition follows progress. All 64 now succeed.

**Cost.** Repetitions count against quotas.

**Test.** `test_holder_of_large_documents_is_listed` also runs such a batch, with one search that is too large by itself.
