"""Nodes with equal shards build a new version's first segment once."""

import pytest

from tenbridge.node.builds.segment_sharing import MIN_SHARED_ROWS
from tests.process.support import (
    Gateway,
    apply_patches,
    create_cluster,
    create_texts,
    get_data_directory,
    publish_permutation,
    put_texts,
)
from tests.support import wait_until

FIRST, SECOND, LAST = (f"site-00-node-{index}" for index in range(3))
TEXTS = create_texts("case", MIN_SHARED_ROWS + 1_000)


@pytest.fixture(scope="module")
def module_cluster(tmp_path_factory):
    """One test's searches would cause a local backfill in the next, after which the fastest node builds."""
    with (
        apply_patches("share_backfills"),
        create_cluster(tmp_path_factory.mktemp("cluster"), sites=1) as cluster,
    ):
        cluster.wait_until_healthy()
        put_texts(cluster, TEXTS)
        yield cluster


def activate_new_version(cluster):
    coordinator = cluster.create_coordinator_client(read_retry_timeout_s=60)
    return coordinator.wait_for_version(publish_permutation(coordinator), 120).sha256


def get_segment_file(cluster, name, sha256):
    return get_data_directory(cluster, name) / "indexes" / sha256 / "level-0.segment"


def has_copied(cluster, name, sha256, source=""):
    return f"copied the first segment of sha256={sha256} from {source}" in cluster.read_log(name)


def check_first_hits(cluster):
    gateway = Gateway(cluster)
    for document_id, text in list(TEXTS.items())[1::1_000]:
        assert gateway.search(text)["hits"][0]["id"] == document_id


def test_only_the_last_node_builds(cluster):
    sha256 = activate_new_version(cluster)
    assert [has_copied(cluster, name, sha256) for name in (FIRST, SECOND, LAST)] == [True, True, False]
    assert len({get_segment_file(cluster, name, sha256).read_bytes() for name in (FIRST, SECOND, LAST)}) == 1
    check_first_hits(cluster)


def test_next_node_builds_while_the_last_is_down(cluster):
    cluster.kill(LAST)
    sha256 = activate_new_version(cluster)
    assert has_copied(cluster, FIRST, sha256, SECOND)
    check_first_hits(cluster)
    cluster.restart(LAST)
    wait_until(lambda: has_copied(cluster, LAST, sha256))


def test_damaged_file_is_not_copied(cluster):
    sha256 = activate_new_version(cluster)
    # An erasure flushes the databases, so the node restarts with all its rows.
    cluster.create_client(role="admin").erase_deleted_documents()
    cluster.kill(FIRST)
    get_segment_file(cluster, FIRST, sha256).unlink()
    damaged_file = get_segment_file(cluster, LAST, sha256)
    with damaged_file.open("r+b") as file:
        file.write(bytes(4))
    cluster.restart(FIRST)
    wait_until(get_segment_file(cluster, FIRST, sha256).exists)
    assert "the checksum does not match" in cluster.read_log(FIRST)
    assert get_segment_file(cluster, FIRST, sha256).read_bytes() != damaged_file.read_bytes()


def test_segment_from_before_an_erasure_is_not_copied(cluster):
    sha256 = activate_new_version(cluster)
    old_content = get_segment_file(cluster, LAST, sha256).read_bytes()
    cluster.create_client(role="loader").delete_document("case-0")
    cluster.create_client(role="admin").erase_deleted_documents()
    cluster.kill(FIRST)
    get_segment_file(cluster, FIRST, sha256).unlink()
    # The peers now offer what they would hold if their own passes were still to come.
    for name in (SECOND, LAST):
        get_segment_file(cluster, name, sha256).unlink()
        get_segment_file(cluster, name, sha256).write_bytes(old_content)
    cluster.restart(FIRST)
    wait_until(get_segment_file(cluster, FIRST, sha256).exists)
    assert get_segment_file(cluster, FIRST, sha256).read_bytes() != old_content
    assert f"sha256={sha256} at {LAST} does not fit" in cluster.read_log(FIRST)


def test_nodes_adopt_the_last_nodes_rebuild(cluster):
    sha256 = activate_new_version(cluster)
    # A tail of over a quarter of the segment's rows makes a rebuild of all rows due.
    put_texts(cluster, create_texts("later", len(TEXTS) // 2))
    for name in (FIRST, SECOND):
        wait_until(
            lambda name=name: f"copied segments of sha256={sha256} from level=0" in cluster.read_log(name)
        )
    check_first_hits(cluster)
