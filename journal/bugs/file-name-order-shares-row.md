# The order of file names shares a private row

**Found by** an independent test of the [previous fix of that order](numbered-exports-sort-as-text.md).

**Symptom.** Files named by UUIDv7 or ULID were read in reverse, so an older shared row replaced the newer private one. Rows that
differed between `T9-30` and `T10-30` were rejected.

**Cause.** The sort key padded the digits inside an identifier, and no hour after `T`. It was the third wrong key. The common cause
is that a name decided about sharing at all: `01-04-2024` and `15-03-2024`, or `feb` and `jan`, were also reversed and called certain.

**Fix.** A `false` row is rejected if another file of its directory makes the row private, and the private row is saved. That holds for
any order. For the text, identifiers of fixed width now compare as text, and a time of 1, 3 or 5 digits gets its leading zero. Other
tokens of equal length whose text order differs, such as `4139` and `414a`, are uncertain.

**Options.** Rejecting the private row too would leave a stored copy shared. Rejecting every difference between files would refuse daily
exports. The order of arguments still decides, as documented, although a shell may have sorted them.

**Cost:** a newer file that shares a formerly private row must be loaded alone or listed. **Test:** `tests/loading/test_directories.py`.
The rejection restored older text, and was [replaced](flag-conflict-reverts-row.md).
