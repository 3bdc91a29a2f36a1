# A filter value with an invisible character missed without a notice

**Found by** an independent test of the notices. `aml` with an inner joiner, U+034F or U+3164 gave a plain "no match".

**Cause.** `literal_value` looked for characters that are no part of a word, and these count as marks or letters. It also stripped every
Unicode space from a value's ends, although `other_spelling` accounts only for six, so a trailing U+202F had no notice either.

**Fix.** Any default ignorable code point gives `literal_value`, which names it. In a list it does so also with hits, which may be those of
another value. Only those six spaces are stripped.

**Cost.** A Persian or Indic word with a joiner has the notice when it is absent or in a list. It may be stored without the joiner, so that is true too.
An invisible character in the stored value alone still gives no notice: that needs other keys in the index.

**Tests.** `test_any_invisible_character_in_a_value_has_a_notice` and `test_any_space_after_a_value_has_a_notice` in `tests/terms/test_notices.py`.
