"""Runs a small cluster and archives its data directories: `python -m tests.formats.create_archive FILE`.

The archive holds no key but the operator's public one. A released archive is never written again; a new
format version gets a further one.
"""

import sys
import tarfile
import tempfile
from pathlib import Path

from tenbridge.config import Consortium, load_config
from tests.formats import content
from tests.process.support import Gateway, get_data_directory
from tests.support import LocalCluster


def write_flushed_state(cluster):
    """End with an erasure, which moves everything from the logs to the databases."""
    loader, admin, approver = (
        cluster.create_client(content.OWNER, role) for role in ("loader", "admin", "approver")
    )
    documents = content.create_documents()
    loader.put_documents(documents)
    loader.put_training_pairs(
        {"query": "query", "document_id": each["id"]} for each in documents[-content.PAIR_COUNT :]
    )
    loader.put_document("private", content.PRIVATE_TEXT, private=True)
    path = f"/v1/documents/{content.REPLAYED_ID}"
    Gateway(cluster).send("PUT", path, "loader", {"text": "text"}, content.IDEMPOTENCY_KEY).raise_for_status()
    loader.delete_documents(["file/0", content.REPLAYED_ID])
    admin.change_policy(released_fields=["amount"])
    admin.create_token("former-analyst", "analyst")
    request = cluster.create_client(content.REQUESTER).request_access(content.OWNER, "file/5", "reason")
    document = loader.get_document("file/5")
    revision = loader.put_document("file/5", f"{document.text} {content.EXCERPT}", document.metadata).revision
    approver.approve_access_request(request.request_id, revision, excerpt=content.EXCERPT)
    coordinator = cluster.create_coordinator_client()
    coordinator.wait_for_version(coordinator.roll_back_model(1))
    admin.erase_deleted_documents()


def write_logged_state(cluster):
    """These changes exist only in the logs once the nodes are killed."""
    loader, admin = (cluster.create_client(content.OWNER, role) for role in ("loader", "admin"))
    loader.put_document("file/1", "überarbeitet")
    loader.delete_document("file/2")
    admin.revoke_token("former-analyst")
    admin.change_policy(default_quota=1_000_000)
    cluster.create_client(content.REQUESTER).request_access(content.OWNER, "file/6", "second reason")


def wait_for_files(cluster):
    for name in cluster.list_names("node", content.OWNER):
        directory = get_data_directory(cluster, name)
        for pattern in ("indexes/*/*.segment", "terms/shard-0/*.terms?", "terms/shard-1/*.terms?"):
            cluster.wait_until(lambda directory=directory, pattern=pattern: any(directory.glob(pattern)))


def normalize_member(member):
    """Leave out RocksDB's diagnostic logs and the owner, which describe the machine."""
    if Path(member.name).name.startswith("LOG"):
        return None
    return member.replace(uid=0, gid=0, uname="", gname="", mtime=0, deep=False)


def write_archive(archive_path, cluster, *further_names):
    directory = cluster.directory
    consortium = load_config(Path(cluster.state.consortium_file), Consortium)
    (directory / content.PUBLIC_KEY_FILE).write_text(consortium.signing_public_key)
    with tarfile.open(archive_path, "x:xz", preset=9) as archive:
        for name in ("data", content.BACKUP_FILE, content.PUBLIC_KEY_FILE, *further_names):
            archive.add(directory / name, name, filter=normalize_member)


def create_archive(archive_path):
    with tempfile.TemporaryDirectory() as temporary_name:
        directory = Path(temporary_name)
        with LocalCluster(directory, content.SETTINGS, **content.TOPOLOGY) as cluster:
            write_flushed_state(cluster)
            cluster.create_client(content.OWNER, "admin").create_backup(directory / content.BACKUP_FILE)
            wait_for_files(cluster)
            write_logged_state(cluster)
            cluster.terminate(*cluster.list_names("gateway"))
        write_archive(archive_path, cluster)


if __name__ == "__main__":
    create_archive(Path(sys.argv[1]))
