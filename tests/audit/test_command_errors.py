"""An error in one audit log must not stop a command for the other logs under its PATH."""

import asyncio
import json
import shutil
from types import SimpleNamespace

import pytest

from tenbridge.audit.chain import list_files
from tenbridge.audit.log import AuditLog
from tenbridge.config import AuditConfig
from tenbridge.protocol.admin_api import AuditQuery
from tests.audit.support import open_log, read_indexes, write_blocks
from tests.support.commands import run_command, run_json_command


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


def test_commands_read_each_log_behind_a_link_once(tmp_path, oldest_paths):
    data, linked = tmp_path / "data", oldest_paths[0].parent
    linked.symlink_to(linked.rename(tmp_path / "volume"))
    (data / "alias").symlink_to(data / "second")
    (data / "cycle").symlink_to(data)
    assert len(run_command("audit", "export", data).stdout.splitlines()) == 6
    assert list(run_json_command("audit", "verify", data)) == [str(linked), str(data / "second")]
    run_command("audit", "archive", data, tmp_path / "archive")
    (data / "archive").symlink_to(tmp_path / "archive")
    assert len(run_json_command("audit", "archive", data, tmp_path / "archive")) == 2
    assert read_indexes(tmp_path / "archive/first") == [0xABCDEF, 1, 2]


@pytest.mark.parametrize("command", ["export", "verify", "archive"])
def test_link_to_an_absent_volume_is_an_error(tmp_path, oldest_paths, command):
    (tmp_path / "data/third").symlink_to(tmp_path / "unmounted")
    arguments = [tmp_path / "data", *([tmp_path / "archive"] if command == "archive" else [])]
    assert "data/third" in run_command("audit", command, *arguments, expected_exit_code=1).stderr


@pytest.mark.parametrize("torn_byte_count", [0, 60])
def test_archive_takes_the_newest_file_only_while_no_process_writes(tmp_path, torn_byte_count):
    directory, archive = tmp_path / "audit", tmp_path / "archive"
    write_blocks(directory, [0, 1])
    (path,) = list_files(directory)
    path.write_bytes(path.read_bytes() + path.read_bytes()[:torn_byte_count])
    assert run_json_command("audit", "archive", directory, archive) == {str(directory): 1}
    assert read_indexes(archive) == [0, 1]

    async def archive_running_log():
        async with (audit := open_log(directory)).run_writer():
            audit.record_event("test", None, None, index=2)
            await audit.flush()
            run_command("audit", "archive", directory, archive)

    asyncio.run(archive_running_log())
    assert read_indexes(archive) == [0, 1]
    run_command("audit", "archive", directory, archive)
    assert read_indexes(archive) == [0, 1, 2]
    run_command("audit", "verify", archive)


@pytest.mark.parametrize("names", [("audit", "moved"), ("moved", "audit"), ("first", "second")])
def test_query_names_the_log_in_a_former_directory(tmp_path, names):
    async def read_problem(name):
        config = SimpleNamespace(
            name="node", data_directory=tmp_path, audit=AuditConfig(directory=tmp_path / name)
        )
        async with (audit := AuditLog(config)).run_writer():
            return (await audit.read_chunk(AuditQuery())).problem

    assert asyncio.run(read_problem(names[0])) is None
    assert f"earlier records are in {tmp_path / names[0]} " in asyncio.run(read_problem(names[1]))
    shutil.rmtree(tmp_path / names[0])
    assert asyncio.run(read_problem(names[1])) is None


def test_verify_finds_each_head_in_one_of_several_logs(tmp_path, oldest_paths):
    data = tmp_path / "data"
    heads = [f"--head={each['head']}" for each in run_json_command("audit", "verify", data).values()]
    write_blocks(oldest_paths[0].parent, [3])
    run_command("audit", "verify", data, heads[0])
    run_command("audit", "verify", data, *heads)
    list_files(oldest_paths[1].parent)[-1].unlink()
    stderr = run_command("audit", "verify", data, *heads, expected_exit_code=1).stderr
    assert heads[1].removeprefix("--") in stderr and heads[0].removeprefix("--") not in stderr
