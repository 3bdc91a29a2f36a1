# One search over nested metadata held the gateway's event loop

**Found by** a tester.

**Symptom.** A search for 1,000 documents with 880 small objects in their metadata took 1.2 s of the gateway's event loop, and up to 18% of another user's searches failed.

**Cause.** The response's limit counts bytes, but the gateway decoded each hit's metadata into objects, and encoded them again. Grouping decoded it again for `case_id`.

**Fix.** Metadata above 128 bytes is only validated, because another site may have sent it, and is copied into the response. `case_id` is read without the other values.

**Cost.** None.

**Test.** `tests/search/test_large_metadata.py`.
