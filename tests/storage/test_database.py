from tenbridge.storage.database import open_database


def test_reopened_database_keeps_its_table_options(tmp_path):
    open_database(tmp_path).close()
    open_database(tmp_path).close()
    # RocksDB lists the options in effect at the start of each LOG file.
    log = (tmp_path / "LOG").read_text()
    assert "filter_policy: bloomfilter" in log
    assert "block_cache: (nil)" in log
