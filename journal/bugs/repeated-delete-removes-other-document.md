# A repeated delete removed another document

**Found by** an independent test of the loader's fixes. The second deletion of a padded `A1` deleted the plain `A1`, and
`--case 7.0` also deleted case `7`.

**Cause.** The command substituted the normalised id for an absent one, and always sent both spellings of a case.

**Fix.** It deletes only what it is given. If that is absent and another spelling is stored, it names that one and exits
with 1.

**Options and limits.** No substitution is safe, because an absent id may have been deleted by the previous attempt.

**Cost:** a padded or quoted list of ids must be cleaned, and the repetition exits with 1. **Test:**
`tests/loading/test_spellings.py`.
