# Five faults of the SDK's calls

**Found by** an independent test of the clients.

| How it showed | Cause | Fix | Test in `tests/client/test_clients.py` |
|---|---|---|---|
| `delete_documents([b"id"])` was acknowledged and deleted nothing | msgspec encodes bytes as Base64 | Every request body refuses binary values. Decoding them would guess the encoding. | `test_binary_values_are_refused_and_never_sent_as_base64` |
| A shared client returned version 2, then 1 | `min_version` was checked only when a search was sent | The response is checked too, under a lock, and the search is repeated | `test_search_is_repeated_if_a_newer_version_overtook_its_response` |
| Rejections before a failed batch were lost | Only `completed_count` was reported | The error has `errors`, and deletions have `completed_count` | `test_failed_batch_reports_earlier_rejections_and_progress` |
| With a paused first gateway, every 404 took 5 s | Only a success counted as an answer | Every final result counts | `test_client_keeps_the_gateway_that_answered_with_an_error` |
| 64 valid filtered searches failed together | Batches ignored the limits on bytes and JSON values | They are split by all four limits | `test_search_batches_stay_within_the_body_limits` |

**Cost.** The client walks each value once before encoding it; that was not measured. A search in transit at a cutover may run twice.
