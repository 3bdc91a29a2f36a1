"""After a local backfill, the first node that has all vectors builds the segment, and the others copy it."""

import pytest

from tests.process.support import (
    apply_patches,
    create_cluster,
    get_data_directory,
    publish_permutation,
    put_texts,
)
from tests.process.test_segment_sharing import (
    FIRST,
    LAST,
    SECOND,
    TEXTS,
    check_first_hits,
    get_segment_file,
    has_copied,
)
from tests.support import wait_until


@pytest.fixture(scope="module")
def module_cluster(tmp_path_factory):
    with (
        apply_patches("embed_locally", "hold_vector_writes"),
        create_cluster(tmp_path_factory.mktemp("cluster"), sites=1) as cluster,
    ):
        cluster.wait_until_healthy()
        put_texts(cluster, TEXTS)
        yield cluster


@pytest.mark.parametrize(("builder", "late_node"), [(FIRST, SECOND), (SECOND, FIRST)])
def test_faster_node_builds_while_the_last_is_down(cluster, builder, late_node):
    cluster.kill(LAST)
    coordinator = cluster.create_coordinator_client(read_retry_timeout_s=60)
    hold_file = get_data_directory(cluster, late_node) / "hold-vectors"
    hold_file.touch()
    try:
        version = publish_permutation(coordinator)
        sha256 = next(each.sha256 for each in coordinator.list_models().models if each.version == version)
        wait_until(get_segment_file(cluster, builder, sha256).exists)
    finally:
        hold_file.unlink()
    coordinator.wait_for_version(version, 120)
    wait_until(lambda: has_copied(cluster, late_node, sha256, builder))
    assert not has_copied(cluster, builder, sha256)
    check_first_hits(cluster)
