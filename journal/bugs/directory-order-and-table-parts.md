# Old versions of rows won in directories

**Found by** an independent test with realistic exports, and an independent test of the clients. `day=10/` loaded before
`day=9/`. A partition of a Delta Lake table, and `_temporary` from a shell pattern, were loaded.

**Cause.** Names were sorted as text, and only an argument's children were checked.

**Fix.** Numbers compare by value. The ancestors of each argument are checked, also for Iceberg.

**Cost:** numbered rows of a case that spans such files change their ids once. **Test:**
`tests/loading/test_parquet.py`.
