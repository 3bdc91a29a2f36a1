"""Writes between a loss and its restore must have the same result as without the loss."""

import json

import pytest

from tests.backup.test_newer_backup import NODE, create_clients, empty_nodes
from tests.known_issues.support import SETTINGS, SINGLE_NODE, KnownIssueError, detect_known_issue
from tests.loading.memory_site import create_text
from tests.support.commands import run_command


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(settings=SETTINGS, sites=1, **SINGLE_NODE)


@pytest.mark.xfail(reason="only the live row holds `chunk_count`", raises=KnownIssueError, strict=True)
def test_restore_skips_former_chunks_of_a_reloaded_row_after_its_delete_or_edit(cluster, tmp_path):
    (admin, loader), ids = create_clients(cluster), ["deleted", "case-deleted", "edited"]

    def load_rows(text, case_ids):
        lines = [
            json.dumps({"id": row_id, "text": text, "metadata": {"case_id": case_id}})
            for row_id, case_id in zip(ids, case_ids, strict=True)
        ]
        options = ("--format", "jsonl", "--chunk-size", 400, "--directory", cluster.directory)
        run_command("load", "-", *options, stdin="\n".join(lines))

    load_rows(create_text("secret", 12), "ABC")
    assert all(loader.find_chunk_ids([each]) for each in ids)
    admin.create_backup(tmp_path / "backup")
    empty_nodes(cluster, NODE)
    load_rows("short", "ADC")
    run_command("delete", "deleted", "--directory", cluster.directory)
    loader.delete_cases(["D"])
    loader.put_document("edited", "corrected", {"case_id": "C"})
    admin.restore_backup(tmp_path / "backup")
    revived_ids = [each for each in ids if loader.find_chunk_ids([each])]
    with detect_known_issue():
        assert not revived_ids


@pytest.mark.xfail(reason="the flag's restore ignores case deletions", raises=KnownIssueError, strict=True)
def test_put_after_a_case_deletion_does_not_inherit_the_private_flag(cluster, tmp_path):
    admin, loader = create_clients(cluster)
    ids = ["before-restore", "after-restore"]
    for document_id in ids:
        loader.put_document(document_id, "old", {"case_id": "A"}, private=True)
    admin.create_backup(tmp_path / "backup")
    empty_nodes(cluster, NODE)
    loader.delete_cases(["A"])
    loader.put_document("before-restore", "new")
    admin.restore_backup(tmp_path / "backup")
    loader.put_document("after-restore", "new")
    assert not loader.get_document("after-restore").private
    with detect_known_issue():
        assert not loader.get_document("before-restore").private


@pytest.mark.xfail(reason="a restore never clears an inherited flag", raises=KnownIssueError, strict=True)
def test_newer_backup_clears_a_private_flag_inherited_from_an_older_one(cluster, tmp_path):
    admin, loader = create_clients(cluster)
    for name, is_private in (("older", True), ("newer", False)):
        loader.put_document("report", name, private=is_private)
        admin.create_backup(tmp_path / name)
    empty_nodes(cluster, NODE)
    admin.restore_backup(tmp_path / "older")
    loader.put_document("report", "newest")
    admin.restore_backup(tmp_path / "newer")
    document = loader.get_document("report")
    assert document.text == "newest"
    with detect_known_issue():
        assert not document.private
