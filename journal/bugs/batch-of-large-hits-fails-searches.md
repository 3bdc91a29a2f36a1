# Valid searches failed because their batch exceeded the response limit

**Found by** an independent tester of the clients.

**Symptom.** `search-batch` with 64 queries for 25 hits of 20 KB each failed 32 of them with `limit_exceeded`. Each succeeded alone.

**Cause.** The searches of a request share 16 MiB, and the SDK fills its requests. The error was not retryable, so the SDK did not repeat them.

**Fix.** The error is retryable if other searches have taken a part of the limit. The SDK already repeats such searches in smaller requests. Each request
completes at least one, so the repetitions end. The error also has the field `max_response_bytes`, and the SDK repeats such a search if
another one of its request was answered. All 64 now succeed.

**Cost.** A repetition counts against quotas.

**Test.** `test_large_texts_are_returned_whole_up_to_the_response_limit` in `tests/search/test_isolation.py`.
`test_holder_of_large_documents_is_listed` also runs such a batch, with one search that is too large by itself.
