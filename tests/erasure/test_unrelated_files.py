"""File systems, editors and operators leave entries in a server's directories."""

import pytest

from tests.process.support import create_texts, get_data_directory, publish_permutation, put_texts

FILE_NAMES = (
    ".nfs0001",
    ".DS_Store",
    "notes.log",
    "0000000001.log~",
    "0.tar",
    "corrupt-0.tar",
    "._1.safetensors",
    "._000009.sst",
    "2027-01.tar",
)
DIRECTORY_NAMES = ("lost+found", "0.bak", "old.tmp", "old.segment")
DANGLING_LINK_NAMES = (".#0000000001.log", ".#weights.safetensors")
PARENT_PATTERNS = (
    "*/",
    "documents/shard-*/",
    "documents/shard-*/*/",
    "indexes/*/",
    "log/shard-*/",
    "log/shard-*/*/",
    "terms/shard-*/",
)


def create_unrelated_entries(data_directory):
    (data_directory / "training").mkdir(exist_ok=True)
    parents = [
        data_directory,
        *(path for pattern in PARENT_PATTERNS for path in data_directory.glob(pattern)),
    ]
    for parent in parents:
        for name in FILE_NAMES:
            (parent / name).write_text("unrelated")
        for name in DIRECTORY_NAMES:
            (parent / name).mkdir()
        for name in DANGLING_LINK_NAMES:
            (parent / name).symlink_to("absent")


@pytest.mark.parametrize("node_count", [1, 3])
def test_unrelated_entries_block_no_cutover_erasure_or_start(start_cluster, node_count):
    cluster = start_cluster(
        settings={"encoder_buckets": 4096}, sites=1, shards=1, replicas=node_count, nodes_per_site=node_count
    )
    texts = create_texts("case", 30)
    put_texts(cluster, texts)
    deleted_id, kept_id = list(texts)[:2]
    names = [name for role in ("node", "gateway", "coordinator") for name in cluster.list_names(role)]
    for name in names:
        create_unrelated_entries(get_data_directory(cluster, name))

    coordinator = cluster.create_coordinator_client()
    version = publish_permutation(coordinator)
    coordinator.wait_for_version(version, 120)
    cluster.create_client(role="loader").delete_document(deleted_id)
    cluster.create_client(role="admin").erase_deleted_documents(timeout_s=120)
    for name in names:
        cluster.kill(name)
    cluster.start()

    response = cluster.create_client().search(texts[kept_id], k=1, timeout_ms=30_000)
    assert (response.model_version, response.hits[0].id) == (version, kept_id)
    assert (get_data_directory(cluster, names[0]) / "indexes" / "lost+found").is_dir()
    assert (get_data_directory(cluster, names[0]) / "terms" / "shard-0" / "2027-01.tar").is_file()
