"""A restore into a running site keeps the newest state of each id, wherever that state comes from."""

import json
import ssl

import httpx
import pytest

from tenbridge.protocol.backup import read_frames
from tests.backup.support import wait_for_saved_position
from tests.backup.test_generations import NODES, copy_disk, install_disk, reopen_closed_site
from tests.loading.memory_site import create_text
from tests.process.support import create_cluster
from tests.support.commands import run_command

NODE = NODES[0]


@pytest.fixture
def cluster(tmp_path):
    with create_cluster(tmp_path / "cluster", sites=1, shards=1, replicas=1, nodes_per_site=1) as cluster:
        yield cluster


def create_clients(cluster):
    return [cluster.create_client(role=role, read_retry_timeout_s=120) for role in ("admin", "loader")]


def read_state(loader, ids):
    return {each.id: (each.text, each.private) for each in loader.read_documents(ids)}


def empty_nodes(cluster, *names):
    cluster.wipe(*names)
    cluster.restart(*names)
    reopen_closed_site(cluster, "lost every copy")


def post_frames(cluster, path):
    site, context = (
        cluster.state.get_site("site-00"),
        ssl.create_default_context(cafile=cluster.state.ca_file),
    )
    headers = {"Authorization": f"Bearer {site.tokens['admin']}"}
    with path.open("rb") as file, httpx.Client(verify=context, trust_env=False, timeout=60) as client:
        for _, frame in read_frames(file):
            client.post(
                f"{site.gateway_urls[0]}/v1/restore", content=frame, headers=headers
            ).raise_for_status()


@pytest.mark.parametrize("source", ["stale_disk", "older_backup", "installed_backup"])
def test_backup_replaces_older_state_and_keeps_later_writes(cluster, tmp_path, source):
    admin, loader = create_clients(cluster)
    older, newer = tmp_path / "older", tmp_path / "newer"
    expected_state = {
        "unchanged": ("first", False),
        "edited": ("second", False),
        "private": ("first", True),
        "recreated": ("second", False),
        "recreated-equal": ("first", False),
        "excepted": ("second", False),
        "later-put": ("third", False),
        "later-put-without-flag": ("third", True),
        "later-shared": ("third", False),
    }
    ids = [*expected_state, "deleted", "later-deleted", "moved-to-deleted-case"]
    loader.put_documents({"id": each, "text": "first"} for each in ids)
    loader.delete_document("recreated")
    admin.create_backup(older)
    stale_disk = copy_disk(cluster, NODE)
    cluster.start()
    loader.delete_documents(["deleted", "recreated-equal", "later-put"])
    loader.put_documents({"id": each, "text": "second"} for each in ("edited", "recreated", "later-deleted"))
    loader.put_document("recreated-equal", "first")
    for document_id in ("private", "later-put-without-flag", "later-shared"):
        loader.put_document(document_id, "first", private=True)
    for document_id in ("excepted", "moved-to-deleted-case"):
        loader.put_document(document_id, "second", {"case_id": "case"})
    admin.create_backup(newer)

    if source == "older_backup":
        empty_nodes(cluster, NODE)
        admin.restore_backup(older)
    elif source == "stale_disk":
        wait_for_saved_position(cluster)
        install_disk(cluster, NODE, stale_disk)
        cluster.restart(NODE)
        reopen_closed_site(cluster, "may have lost")
    else:
        cluster.wipe(NODE)
        run_command("cluster", "restore", older, "--directory", cluster.directory)
        reopen_closed_site(cluster, "restored from nothing")
    loader.put_documents({"id": each, "text": "third"} for each in ("later-put", "later-put-without-flag"))
    loader.put_document("later-shared", "third", private=False)
    loader.delete_document("later-deleted")
    loader.delete_cases(["case"], except_ids=["excepted"])

    if source == "stale_disk":
        post_frames(cluster, newer)
    else:
        admin.restore_backup(newer)
    assert read_state(loader, ids) == expected_state
    assert [admin.restore_backup(path).restored_count for path in (older, newer)] == [0, 0]
    assert read_state(loader, ids) == expected_state


@pytest.mark.parametrize("emptied_nodes", [NODES[:2], NODES[1:2]], ids=["both_shards", "one_shard"])
def test_row_that_is_loaded_before_a_restore_has_its_flag_and_no_former_chunk(tmp_path, emptied_nodes):
    long_text = create_text("secret", 12)
    rows = {
        "longer": ({"text": "short", "private": True}, {"text": long_text}),
        "redacted": ({"text": long_text}, {"text": "short", "private": True}),
        "shorter": ({"text": long_text}, {"text": "short"}),
        "edited": ({"text": long_text}, None),
    }
    with create_cluster(tmp_path / "cluster", sites=1, shards=2, replicas=1, nodes_per_site=2) as cluster:
        admin, loader = create_clients(cluster)
        ids = {name: [f"{name}-{index}" for index in range(6)] for name in rows}

        def load_rows(version):
            lines = [
                json.dumps({"id": row_id, **versions[version]})
                for name, versions in rows.items()
                for row_id in ids[name]
                if versions[version]
            ]
            options = ("--format", "jsonl", "--chunk-size", 400, "--directory", cluster.directory)
            run_command("load", "-", *options, stdin="\n".join(lines))

        load_rows(0)
        edited_chunk_ids = set(loader.find_chunk_ids(ids["edited"]))
        admin.create_backup(tmp_path / "backup")
        empty_nodes(cluster, *emptied_nodes)
        load_rows(1)
        loader.put_documents({"id": each, "text": "short"} for each in ids["edited"])
        admin.restore_backup(tmp_path / "backup")

        chunk_ids = loader.find_chunk_ids(ids["longer"])
        assert len(chunk_ids) == len(edited_chunk_ids) > 0
        assert {each.private for each in loader.read_documents([*ids["longer"], *chunk_ids])} == {True}
        assert not loader.find_chunk_ids([*ids["redacted"], *ids["shorter"]])
        assert set(loader.find_chunk_ids(ids["edited"])) == edited_chunk_ids
