import shutil

import pytest

from tenbridge.audit import chain
from tenbridge.audit.chain import list_files
from tenbridge.audit.reading import verify_chain
from tenbridge.audit.retention import archive_files, enforce_retention
from tenbridge.config import AuditConfig
from tenbridge.errors import ConflictError, CorruptionError
from tests.audit.support import read_indexes, verify_head, write_blocks
from tests.support.commands import run_command, run_json_command

EXPIRED = AuditConfig(retention_s=1e-6)


@pytest.fixture
def directory(tmp_path):
    write_blocks(tmp_path / "data/node/audit", range(60), max_file_bytes=1024, max_total_bytes=4096)
    return tmp_path / "data/node/audit"


@pytest.mark.parametrize("config", [EXPIRED, AuditConfig(max_total_bytes=4096)], ids=["age", "size"])
def test_oldest_files_are_removed_only_after_they_were_archived(tmp_path, directory, config):
    assert enforce_retention(directory, config)
    assert read_indexes(directory) == list(range(60))
    expected_counts = {str(directory): len(list_files(directory))}
    assert run_json_command("audit", "archive", tmp_path / "data", tmp_path / "archive") == expected_counts
    assert not enforce_retention(directory, AuditConfig())
    assert read_indexes(directory) == list(range(60))
    assert not enforce_retention(directory, config)
    first_block = verify_chain(directory).first_block
    assert first_block > 0
    assert read_indexes(directory) == list(range(first_block, 60))
    assert read_indexes(tmp_path / "archive/node/audit")[:first_block] == list(range(first_block))


def test_chain_continues_when_the_newest_file_has_no_complete_block(tmp_path, directory):
    head = verify_chain(directory).head
    (directory / f"{60:016}.audit").write_bytes(list_files(directory)[0].read_bytes()[:60])
    archive_files(directory, tmp_path / "archive")
    enforce_retention(directory, EXPIRED)
    write_blocks(directory, [60])
    summary = verify_head(directory, head)
    assert summary.first_block + summary.block_count == 61


def test_destination_that_holds_no_separate_copy_is_refused(tmp_path, directory):
    write_blocks(tmp_path / "other", [99])
    for destination in (directory, tmp_path / "other"):
        with pytest.raises(ConflictError):
            archive_files(directory, destination)
    assert enforce_retention(directory, EXPIRED)
    assert (read_indexes(directory), read_indexes(tmp_path / "other")) == (list(range(60)), [99])


def test_interrupted_archiving_is_resumed(tmp_path, directory):
    (tmp_path / "archive").mkdir()
    shutil.copy(list_files(directory)[0], tmp_path / "archive")
    counts = [archive_files(directory, tmp_path / "archive") for _ in range(2)]
    assert counts == [len(list_files(directory)) - 1, 0]


def test_marker_of_a_deleted_file_does_not_apply_to_a_new_one(tmp_path, directory):
    archive_files(directory, tmp_path / "archive")
    for path in list_files(directory):
        path.unlink()
    write_blocks(directory, range(20), max_file_bytes=1024)
    enforce_retention(directory, EXPIRED)
    assert read_indexes(directory) == list(range(20))


def test_small_file_becomes_final_at_its_maximum_age(tmp_path):
    writer = chain.ChainWriter(tmp_path, 1 << 20)
    for age_s in (0, chain.MAX_FILE_AGE_S - 1, chain.MAX_FILE_AGE_S):
        writer.append_block(b"", 1_000 + age_s)
    assert [int(path.stem) for path in list_files(tmp_path)] == [0, 2]


def test_lost_file_is_archived_and_expires_like_any_other(tmp_path, directory):
    list_files(directory)[-1].unlink()
    write_blocks(directory, [60])
    archive_files(directory, tmp_path / "archive")
    paths = list_files(directory)
    enforce_retention(directory, AuditConfig())
    assert list_files(directory) == paths
    enforce_retention(directory, EXPIRED)
    assert verify_chain(directory).first_block == 60
    with pytest.raises(CorruptionError, match="missing"):
        verify_chain(tmp_path / "archive")


def test_size_limit_counts_the_digests(tmp_path, directory):
    max_total_bytes = sum(path.stat().st_size for path in list_files(directory))
    archive_files(directory, tmp_path / "archive")
    enforce_retention(directory, AuditConfig(max_total_bytes=max_total_bytes))
    assert max_total_bytes / 2 < sum(path.stat().st_size for path in directory.iterdir()) <= max_total_bytes


@pytest.mark.parametrize("lost_files", [slice(1), slice(-2, -1), slice(-1)], ids=["oldest", "last", "all"])
def test_archive_shows_lost_files_until_they_are_recovered(tmp_path, directory, lost_files):
    destination, paths = tmp_path / "archive", list_files(directory)
    contents = {path: path.read_bytes() for path in paths[lost_files]}
    for path in contents:
        path.unlink()
    archive_files(directory, destination)
    with pytest.raises(CorruptionError, match=f"{min(contents).name} is missing"):
        verify_chain(destination)
    assert "is missing" in run_command("audit", "export", destination, expected_exit_code=1).stderr
    for path, content in contents.items():
        path.write_bytes(content)
    assert archive_files(directory, destination) == len(contents)
    assert verify_chain(destination).block_count == int(paths[-1].stem)


def test_archiving_continues_after_a_loss_and_a_restart(tmp_path, directory):
    list_files(directory)[0].unlink()
    archive_files(directory, tmp_path / "archive")
    write_blocks(directory, [60])
    assert archive_files(directory, tmp_path / "archive") == 2
    with pytest.raises(CorruptionError, match="missing"):
        verify_chain(tmp_path / "archive")
