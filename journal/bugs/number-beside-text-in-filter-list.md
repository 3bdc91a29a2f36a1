# A number beside a string in a filter list missed without a notice

**Found by** an independent test of the notices. `["5", 81]` missed the text `"81"`, although `81` alone gave `type_mismatch`.

**Cause.** The notice compared the types of the whole list with those of the field, so any string hid the numbers and Booleans.

**Fix.** If the field holds text, a number or Boolean in a list has the notice that it has alone, unless a string of the list spells it.
An integer in `case_id` has none, because it is searched as both types.

**Cost.** A field that mixes strings and integers gives the notice also if no text spells that number. `["5", 81, "81"]` avoids it.

**Tests.** `test_number_beside_a_text_alternative_has_a_notice` and `test_filter_notice_names_the_cause` in `tests/terms/test_notices.py`.
