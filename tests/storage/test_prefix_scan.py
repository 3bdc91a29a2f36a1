import pytest

from tenbridge.storage.database import open_database, scan_prefix

KEYS = [b"Ah1", b"Ah2", b"Ar1", b"c", b"\xff\xff1"]


@pytest.mark.parametrize("fill_byte", [0, 255])
@pytest.mark.parametrize("prefix", [b"", b"Ah", b"\xff\xff"])
def test_scan_keeps_its_bound_while_freed_memory_is_reused(tmp_path, prefix, fill_byte):
    database = open_database(tmp_path)
    for key in KEYS:
        database[key] = key
    values, allocations = [], []
    for _, value in scan_prefix(database, prefix):
        allocations += [bytes([fill_byte] * 2) for _ in range(10_000)]
        values.append(value)
    assert values == [key for key in KEYS if key.startswith(prefix)]
