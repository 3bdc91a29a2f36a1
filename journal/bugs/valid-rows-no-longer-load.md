# Valid rows no longer loaded

**Found by** an independent test of the loader's fixes. Six inputs that the previous release saved were rejected or
crashed the load. In one, a row that had become private stayed shared.

**Cause.** New checks were wider than their faults, and the copy of a pipe could not serialise a deeply nested row.

**Fix.** A broken private row reaches back only to a complete `false` row that is numbered like the next line. Escapes
count only in text columns. `privately_held` is no flag. A row that is nested too deeply is rejected alone. A private
numbered row that a trailer keeps from being saved hides the stored row at its position.

**Options and limits.** That row is still rejected, since the unreadable line may be a row of its case. A row without
digits that has the values `Text` and `Private` still stops the load, so the script still fails in that case:
`ref,body,text,private` is equally a second header, and reading it as a row would share the private rows below it.

**Cost:** the hidden row may be another one, which then needs `private=false`. **Test:** `test_delimited.py`,
`test_reading.py` and `test_numbered_rows.py` in `tests/loading`.

**Later.** Such a line is a row if it has a valid flag or an integer id. Five words of text [were no proof](second-header-is-loaded-as-row.md). A flag below its `Private` cell still
stops the load. The rest, such as `n,a,Text,Private`, is byte for byte a header too, and stays an expected failure.
