# Identifiers reached the published model

**Found by** an independent test of versions and training. The published frequency table counted the start of an address, an
excluded name or an account number at character 8,192, numbers with wide gaps, `QB71 XD38 ZF59`, and a Devanagari e-mail address.

**Cause.** Nodes truncate a document before the worker removes identifiers. The patterns listed what an identifier may contain:
three characters between groups, and `\w`, which lacks combining marks.

**Fix.** The last 512 characters of a truncated text are discarded after the removal. Discarding them before it would only move the
split, and removing identifiers at the node would filter up to 256 KiB per document there. Groups may have any gap, and each may
have letters. An address extends to the next delimiter.

**Cost.** More is removed: adjacent codes such as `w123 w456`, which a test had listed as ordinary text although a search takes it
for an identifier, and numbers in neighbouring table cells. The held-out split hashes the filtered text, so documents whose
filtered text changes are assigned anew once. Its effect on the gate was not measured. Published models keep what they hold.

**Tests:** `test_identifier_is_removed` and `test_truncation_leaves_no_part_of_an_identifier` in `tests/training/test_identifiers.py`.
