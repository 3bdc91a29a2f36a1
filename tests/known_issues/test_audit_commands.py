"""An error in one audit log must not stop a command for the other logs under its PATH."""

import pytest

from tenbridge.audit.chain import list_files
from tests.audit.support import write_blocks
from tests.known_issues.support import KnownIssueError, detect_known_issue
from tests.support.commands import run_command

pytestmark = pytest.mark.xfail(reason="the first error ends the command", raises=KnownIssueError, strict=True)


@pytest.fixture
def oldest_paths(tmp_path):
    directories = [tmp_path / "data" / name for name in ("first", "second")]
    for directory in directories:
        for index in (0xABCDEF, 1, 2):
            write_blocks(directory, [index])
    return [list_files(directory)[0] for directory in directories]


def test_verify_names_every_damaged_log(tmp_path, oldest_paths):
    for path in oldest_paths:
        path.write_bytes(path.read_bytes().replace(b"abcdef", b"fedcba"))
    stderr = run_command("audit", "verify", tmp_path / "data", expected_exit_code=1).stderr
    assert str(oldest_paths[0]) in stderr
    with detect_known_issue():
        assert str(oldest_paths[1]) in stderr


def test_archive_continues_after_a_conflict_in_one_log(tmp_path, oldest_paths):
    destination = tmp_path / "archive"
    (destination / "first").mkdir(parents=True)
    (destination / "first" / oldest_paths[0].name).write_bytes(b"different content")
    stderr = run_command("audit", "archive", tmp_path / "data", destination, expected_exit_code=1).stderr
    assert f"first/{oldest_paths[0].name}" in stderr
    with detect_known_issue():
        assert (destination / "second" / oldest_paths[1].name).exists()
