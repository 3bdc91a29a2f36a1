"""An error in one audit log must not stop a command for the other logs under its PATH."""

import json

import pytest

from tenbridge.audit.chain import list_files
from tests.audit.support import write_blocks
from tests.support.commands import run_command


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
    assert str(oldest_paths[1]) in stderr


def test_archive_continues_after_a_conflict_in_one_log(tmp_path, oldest_paths):
    destination = tmp_path / "archive"
    (destination / "first").mkdir(parents=True)
    (destination / "first" / oldest_paths[0].name).write_bytes(b"different content")
    stderr = run_command("audit", "archive", tmp_path / "data", destination, expected_exit_code=1).stderr
    assert f"first/{oldest_paths[0].name}" in stderr
    assert (destination / "second" / oldest_paths[1].name).exists()


def test_verify_prints_the_heads_of_the_intact_logs(tmp_path, oldest_paths):
    oldest_paths[0].write_bytes(oldest_paths[0].read_bytes().replace(b"abcdef", b"fedcba"))
    stdout = run_command("audit", "verify", tmp_path / "data", "--json", expected_exit_code=1).stdout
    assert list(json.loads(stdout)) == [str(oldest_paths[1].parent)]


def test_archive_continues_after_a_file_system_error_in_one_log(tmp_path, oldest_paths):
    (destination := tmp_path / "archive").mkdir()
    (destination / "first").write_text("not a directory")
    stderr = run_command("audit", "archive", tmp_path / "data", destination, expected_exit_code=1).stderr
    assert str(oldest_paths[0].parent) in stderr
    assert (destination / "second" / oldest_paths[1].name).exists()
