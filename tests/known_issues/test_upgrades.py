"""Files of an earlier release that violate an assumption of the present one."""

import sqlite3
from contextlib import closing

import pytest

from tenbridge.registry.sqlite import SqliteRegistry
from tests.known_issues.support import KnownIssueError, detect_known_issue
from tests.registry.test_registry_damage import ENTRIES, read_as_leader
from tests.simulation.rollout_consortium import run_in_virtual_time


@pytest.mark.xfail(reason="the downgrade left an outdated checksum", raises=KnownIssueError, strict=True)
def test_write_to_a_registry_with_a_checksum_but_no_trigger_is_no_corruption(tmp_path):
    path = tmp_path / "registry.sqlite"
    assert run_in_virtual_time(SqliteRegistry(path).compare_and_swap("models/0", None, ENTRIES))
    with closing(sqlite3.connect(path, isolation_level=None)) as connection:
        connection.execute("DROP TRIGGER delete_checksum")
        connection.execute("REPLACE INTO entries VALUES (?, ?)", ("models/3", b"downgraded"))
    entries = run_in_virtual_time(read_as_leader(path))
    with detect_known_issue():
        assert entries == ENTRIES | {"models/3": b"downgraded"}
