# Lists of dates held a gateway's event loop

**Found by** an independent test of the operator's tools. It was a regression from the notice for text that starts like a date.

**Symptom.** During a legal batch with 145,000 dates in its filters, another user's search with `timeout_ms=500` took up to 960 ms, and twice got 503.

**Cause.** The notices built a key range in Python for each value, to tell a date from text, and raised a `DecodeError` for each string that spells no number.

**Fix.** One call of the native encoder classifies a whole list. Only a string with the form of a JSON scalar is decoded.

**Cost.** None.

**Test.** `test_long_list_of_dates_is_explained_with_little_cpu_time`.
