# `backup plan --output` overwrote the backup that it had read

**Found by** a tester.

**Cause.** The command replaced whatever its path named. So did `screen --output` and `load --rejects`, which excluded only their own input.
`backup create` and `audit archive` already refused.

**Fix.** All three replace a file only if it is empty or starts like their own output.
Refusing every existing path was rejected, because scheduled jobs reuse theirs.

**Cost.** A script that wrote over another kind of file must remove it first.

**Test.** `tests/cli/test_output_files.py`.
