# Terms missed equal amounts, and matched other ones

**Found by** an independent test of the clients.

| Symptom | Cause | Fix |
|---|---|---|
| `€50` matched `€0,50`; `$12.50` missed `$12.5` | `read_amount` refused a zero, and one decimal below 100 | It reads the first, and the second beside a currency |
| `$500` matched `$9,000-9,500` | A dash made both amounts groups of an identifier | Two amounts around a dash are a range |
| `USD500` matched `USD500,000`; `USD 73,710` missed `USD73,710` | An attached currency was part of its word | It has its own key, and the term has a reading with a space |
| `250000€` matched `4417-250000`; `Rs. 500` matched `Rs. 500,000` | Only a symbol directly before the number counted | Both sides count, as does a two-letter code with a full stop |
| `12.345.678 EUR` missed `1234 5678 EUR` | Dots made it an amount only | It is an account number or an amount |
| `250 000 EUR` missed `10:30 250 000 EUR` | `30 250 000` was one amount | The end of a time, date or IBAN starts none |
| An e-mail address between em dashes was missed | The dash folded to one hyphen | It counts as two |

The first version made `$1.5 million` an amount only, which missed `1.5 million dollars`. It keeps its reading as words.

Splitting every word at an attached currency would have been shorter, but `RS35` and `TL38` start IBANs, and it would change the scored words.

**Still open.** `March 15 250 000 EUR` has the form of `1 250 000 EUR`, in which `250,000 EUR` must not match. No rule is right for both.
The expected failure is `test_spaced_amount_is_found_after_a_short_number`. For the same reason, the term `$100 000` misses
`paid $100 000 120 days late` (`test_spaced_amount_is_found_before_a_number_of_three_digits`).

**Cost.** One more key for a word with an attached currency.

**Tests:** `test_term_matches_only_the_same_value` and `test_terms_match_in_both_directions` in `tests/terms/test_spellings.py`.
