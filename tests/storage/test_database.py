import pytest

from tenbridge.storage.database import open_database


@pytest.mark.parametrize("read_only", [False, True])
def test_reopened_database_has_no_block_cache(tmp_path, read_only):
    database = open_database(tmp_path)
    database[b"key"] = b"value"
    database.close()
    database = open_database(tmp_path, read_only=read_only)
    assert database[b"key"] == b"value"
    assert database.property_int_value("rocksdb.block-cache-capacity") is None
