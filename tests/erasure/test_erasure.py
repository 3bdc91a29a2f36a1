"""Plants canaries and searches every file of a cluster for them, before and after an erasure."""

import os
import random
import secrets
import shutil
import string
from contextlib import contextmanager, suppress
from pathlib import Path

import numpy as np
import pytest

from tenbridge import load_encoder
from tenbridge.errors import PermissionDeniedError
from tenbridge.index.segment import open_segment
from tenbridge.protocol.erasure import ErasureIncompleteError
from tenbridge.storage.database import open_database, scan_prefix
from tenbridge.terms.segment import load_segment
from tests.process.support import apply_patches
from tests.support import LocalCluster
from tests.support.commands import run_command, run_json_command

SITE = "site-00"
SETTINGS = {"encoder_buckets": 4096, "min_coverage": 0.5}
FILLER_COUNT = 3_000


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("erasure") / "cluster", SETTINGS, sites=2, shards=2) as cluster:
        yield cluster


def create_canary():
    """Random letters do not compress, so RocksDB's LZ4 blocks hold them literally."""
    return "".join(secrets.choice(string.ascii_letters) for _ in range(96))


@contextmanager
def hold_passes(cluster, *names):
    """Delay the passes of nodes that start within this context, or were started with the same patch."""
    paths = [Path(cluster.get_process(name).data_directory, "hold-erasure") for name in names]
    for path in paths:
        path.touch()
    try:
        with apply_patches("hold_erasure_pass"):
            yield
    finally:
        for path in paths:
            path.unlink()


def find_files(cluster, content):
    """Return the files that hold `content`. For a text, any 24-byte piece counts."""
    pieces = (
        [content] if isinstance(content, bytes) else [content[i : i + 24].encode() for i in (0, 24, 48, 72)]
    )
    paths = []
    for directory, _, names in os.walk(cluster.directory):
        for path in map(Path(directory).joinpath, names):
            with suppress(FileNotFoundError):
                if any(map(path.read_bytes().__contains__, pieces)):
                    paths.append(path)
    return paths


def find_suffixes(cluster, content):
    return {path.suffix for path in find_files(cluster, content)}


def list_data_paths(cluster, pattern):
    nodes = map(cluster.get_process, cluster.list_names("node", SITE))
    return [path for node in nodes for path in Path(node.data_directory).glob(pattern)]


def count_database_copies(cluster, text):
    databases = (
        open_database(path, read_only=True) for path in list_data_paths(cluster, "documents/*/[0-9]*")
    )
    return sum(text.encode() in value for database in databases for _, value in scan_prefix(database, b""))


def encode_vector(cluster, tmp_path, version, text):
    path = tmp_path / f"{version}.safetensors"
    path.write_bytes(cluster.create_coordinator_client().download_weights(version))
    return load_encoder(path).encode_documents([text]).astype(np.float16).tobytes()


def count_segment_rows(cluster):
    segments = [open_segment(path) for path in list_data_paths(cluster, "indexes/*/*.segment")]
    return sum(sum(segment.header.stored_counts.values()) for segment in segments)


def count_term_rows(cluster):
    return sum(load_segment(path).stored_count for path in list_data_paths(cluster, "terms/*/*"))


def test_forced_erasure_removes_every_copy(cluster, tmp_path):
    loader, admin = cluster.create_client(SITE, "loader"), cluster.create_client(SITE, "admin")
    deleted, overwritten, kept, query, metadata, note, justification = (create_canary() for _ in range(7))
    loader.put_document("deleted", deleted, {"name": metadata})
    loader.put_document("overwritten", overwritten)
    loader.put_document("kept", kept)
    words = ["".join(random.choices(string.ascii_lowercase, k=6)) for _ in range(500)]
    texts = [" ".join(random.sample(words, 12)) for _ in range(FILLER_COUNT)]
    loader.put_documents({"id": f"filler-{index}", "text": text} for index, text in enumerate(texts))
    pairs = [{"query": text[:27], "document_id": f"filler-{index}"} for index, text in enumerate(texts[:500])]
    loader.put_training_pairs([*pairs, {"query": query, "document_id": "deleted"}])
    request = cluster.create_client("site-01").request_access(SITE, "deleted", justification)
    revision = loader.get_document("deleted").revision
    cluster.create_client(SITE, "approver").approve_access_request(
        request.request_id, revision, excerpt=deleted, note=note
    )
    coordinator = cluster.create_coordinator_client()
    coordinator.wait_for_version(coordinator.wait_for_round(coordinator.start_round()).model_version)
    texts = [deleted, overwritten, query, metadata, note, justification]
    vectors = [
        encode_vector(cluster, tmp_path, version, text)
        for version in (1, 2)
        for text in (deleted, overwritten)
    ]
    assert all(".log" in find_suffixes(cluster, text) for text in texts)

    # This flushes the live canaries into table files, and with nothing deleted keeps the retired index.
    admin.erase_deleted_documents()
    loader.delete_document("deleted")
    loader.put_document("overwritten", "new text")
    assert all(".sst" in find_suffixes(cluster, text) for text in texts)
    assert all(find_suffixes(cluster, vector) == {".vectors"} for vector in vectors)
    term_row_count = count_term_rows(cluster)

    receipt = admin.erase_deleted_documents()

    assert [node.name for node in receipt.nodes] == cluster.list_names("node", SITE)
    assert [sum(replica.dead_row_count for replica in node.replicas) for node in receipt.nodes] == [2, 2, 2]
    assert [find_files(cluster, content) for content in texts + vectors] == [[]] * 10
    assert [count_database_copies(cluster, text) for text in [kept, *texts]] == [3] + [0] * 6
    assert count_segment_rows(cluster) == 3 * (FILLER_COUNT + 2)
    assert 0 < count_term_rows(cluster) < term_row_count
    assert len(find_files(cluster, encode_vector(cluster, tmp_path, 2, kept))) == 3
    assert cluster.create_client(SITE).search(kept).hits[0].id == "kept"

    nodes = cluster.list_names("node", SITE)
    cluster.restart(*nodes)
    cluster.wait_until_healthy(SITE)
    assert loader.get_status().document_count == FILLER_COUNT + 2
    assert [find_files(cluster, content) for content in texts + vectors] == [[]] * 10


def test_no_receipt_while_a_node_is_down(cluster):
    loader, admin = cluster.create_client(SITE, "loader"), cluster.create_client(SITE, "admin")
    text, node = create_canary(), f"{SITE}-node-2"
    loader.put_document("a", text)
    cluster.wait_until(lambda: len(find_files(cluster, text)) == 3)
    loader.delete_document("a")
    cluster.kill(node)

    with pytest.raises(ErasureIncompleteError, match=f"{node}: does not answer") as failure:
        admin.erase_deleted_documents(timeout_s=0)
    assert node in [each["name"] for each in failure.value.fields["pending_nodes"] if not each["reachable"]]
    assert (
        node
        in run_command("erase", "--directory", cluster.directory, "--timeout", 0, expected_exit_code=1).stderr
    )

    cluster.restart(node)
    assert len(run_json_command("erase", "--directory", cluster.directory)["nodes"]) == 3
    assert find_files(cluster, text) == []


def test_database_copied_from_a_peer_is_erased_again(cluster):
    loader, admin = cluster.create_client(SITE, "loader"), cluster.create_client(SITE, "admin")
    text, node = create_canary(), f"{SITE}-node-1"
    loader.put_document("b", text)
    admin.erase_deleted_documents()
    loader.delete_document("b")
    cluster.kill(node)
    for name in ("documents", "log"):
        shutil.rmtree(Path(cluster.get_process(node).data_directory) / name)
    with hold_passes(cluster, node):
        cluster.restart(node)
        cluster.wait_until_healthy(SITE)
        assert any(node in path.parts for path in find_files(cluster, text))

    assert "is complete" in run_command("erase", "--directory", cluster.directory).stdout
    assert find_files(cluster, text) == []


def test_receipt_covers_a_quarantined_database(cluster):
    loader, admin = cluster.create_client(SITE, "loader"), cluster.create_client(SITE, "admin")
    text, node = create_canary(), f"{SITE}-node-0"
    loader.put_document("c", text)
    admin.erase_deleted_documents()
    loader.delete_document("c")
    cluster.kill(node)
    for path in Path(cluster.get_process(node).data_directory).glob("documents/*/*/CURRENT"):
        path.write_text("damaged")
    cluster.restart(node)
    admin.erase_deleted_documents()
    assert "will copy the shard from its peers" in cluster.read_log(node)
    assert find_files(cluster, text) == []


def test_only_an_admin_forces_an_erasure(cluster):
    with pytest.raises(PermissionDeniedError):
        cluster.create_client(SITE, "loader").erase_deleted_documents()


def test_scheduled_erasure_needs_no_command(start_cluster):
    cluster = start_cluster(sites=1, shards=2, settings=SETTINGS | {"erasure_deadline_s": 4})
    loader, text = cluster.create_client(SITE, "loader"), create_canary()
    loader.put_document("a", text)
    cluster.wait_until(lambda: find_suffixes(cluster, text) == {".sst"})
    loader.delete_document("a")
    cluster.wait_until(lambda: find_files(cluster, text) == [])
