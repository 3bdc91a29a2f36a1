# A query's identifier absorbed adjacent words

**Found by** an independent test with realistic exports. `BE0123456789 paid`, `FY24 acct 1234 5678 9012`, `(1) 55779911` and
`charged $500 4111 1111 1111 1111` found no holder.

**Cause.** `identifiers.c` chose one reading of ambiguous text: an IBAN by its length alone, a bank code after any two letters
and digits, an area code in any brackets, and a card number only at the start of a run.

**Fix.** An ambiguous query is looked up under both readings. An IBAN excludes others only if its checksum is valid or it is one
run of numbers, and its first word is no identifier by itself. A run is also split wherever its words change in kind.

Requiring the checksum alone was rejected: `DE123456789 and N` has a valid one for one N in 97, and a mistyped IBAN would no longer
find its own compact spelling. Looking up every subrun was rejected because cards with equal first groups would find each other.

**Cost.** Documents' keys are unchanged. An incomplete or mistyped IBAN with a lettered bank code also finds the holders of its
digits; `identifiers` lists that reading.

**Tests:** `test_adjacent_words_hide_no_identifier` and the two after it, in `tests/terms/test_spellings.py`.
