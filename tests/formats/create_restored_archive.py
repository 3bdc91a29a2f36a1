"""Archives a site with split rows, after its restore and after its reopening.

It needs commit c6df0b5, which stores each chunk separately and merges a backup with later writes:
`python -m tests.formats.create_restored_archive FILE`.
"""

import json
import shutil
import sys
import tempfile
from pathlib import Path

from tests.formats import content
from tests.formats.create_archive import write_archive
from tests.support import LocalCluster
from tests.support.commands import run_command

CHUNK_SIZE = 400
PLAIN_IDS = ["plain", "edited", "deleted", "deleted-early", "inherits-flag", "in-deleted-case", "added"]
ROW_IDS = ["shared-row", "private-row", "case-row", "shortened-row", "taken-row", "INV", "notes"]


def create_text(name, paragraph_count=4):
    return "\n\n".join(f"{name} part{index} " + "ledger entry " * 25 for index in range(paragraph_count))


def load_path(cluster, path):
    run_command("load", path, "--chunk-size", CHUNK_SIZE, "--directory", cluster.directory)


def load_rows(cluster, *rows):
    path = cluster.directory / "rows.jsonl"
    path.write_text("".join(json.dumps(row) + "\n" for row in rows))
    load_path(cluster, path)


def write_original_state(cluster, loader):
    loader.put_documents({"id": each, "text": f"{each} original"} for each in PLAIN_IDS[:4])
    loader.put_document("inherits-flag", "original", private=True)
    loader.put_document("in-deleted-case", "original", {"case_id": "closed"})
    loader.delete_document("deleted-early")
    load_rows(
        cluster,
        {"id": "shared-row", "text": create_text("sharedword")},
        {"id": "private-row", "text": create_text("privateword"), "private": True},
        {"id": "case-row", "text": create_text("caseword"), "case_id": "open"},
        {"id": "shortened-row", "text": create_text("shortenedword")},
        # These two are rows, although their ids look like those of chunks.
        {"id": "taken-row#2", "text": "separate row"},
        {"id": "INV#2", "text": "second invoice"},
        {"id": "taken-row", "text": create_text("takenword")},
        {"id": "INV", "text": "first invoice"},
    )
    files_directory = cluster.directory / "files"
    files_directory.mkdir()
    (files_directory / "notes.txt").write_text(create_text("fileword"))
    load_path(cluster, files_directory)
    loader.put_training_pairs({"query": "query", "document_id": each} for each in ("plain", "shared-row#2"))


def write_state_after_loss(cluster, loader):
    loader.put_document("edited", "edited after the loss")
    loader.put_document("inherits-flag", "edited after the loss")
    loader.put_document("added", "added after the loss")
    loader.delete_document("deleted")
    loader.delete_cases(["closed"])
    load_rows(cluster, {"id": "shortened-row", "text": create_text("shortenedword", 2)})


def read_states(loader):
    """Return the text, metadata and flag of each probed id, or None if it is absent."""
    ids = [*PLAIN_IDS, *ROW_IDS, *loader.find_chunk_ids(ROW_IDS), "shortened-row#3", "shortened-row#4"]
    states = dict.fromkeys(sorted(ids))
    for each in loader.read_documents(ids):
        states[each.id] = {"text": each.text, "metadata": each.metadata, "private": each.private}
    assert loader.get_status().document_count == sum(map(bool, states.values()))
    return states


def create_archive(archive_path):
    with tempfile.TemporaryDirectory() as temporary_name:
        directory = Path(temporary_name)
        with LocalCluster(directory, content.SETTINGS, **content.RESTORED_TOPOLOGY) as cluster:
            admin, loader = (cluster.create_client(role=role) for role in ("admin", "loader"))
            write_original_state(cluster, loader)
            admin.create_backup(directory / "original.backup")
            cluster.wipe(*cluster.list_names("node"))
            cluster.restart(*cluster.list_names("node"))
            cluster.wait_until_healthy()
            cluster.wait_until(lambda: admin.get_policy().closed_reason)
            write_state_after_loss(cluster, loader)
            admin.restore_backup(directory / "original.backup")
            cluster.kill(*cluster.list_names())
            shutil.copytree(directory / "data", directory / content.CLOSED_DATA_DIRECTORY)
            cluster.restart(*cluster.list_names())
            cluster.wait_until_healthy()
            admin.change_policy(reopen=True)
            admin.create_backup(directory / content.BACKUP_FILE)
            (directory / content.DOCUMENTS_FILE).write_text(json.dumps(read_states(loader), indent=1))
            cluster.terminate(*cluster.list_names("gateway"))
        write_archive(archive_path, cluster, content.DOCUMENTS_FILE, content.CLOSED_DATA_DIRECTORY)


if __name__ == "__main__":
    create_archive(Path(sys.argv[1]))
