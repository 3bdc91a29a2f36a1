"""Events expire also while no watch is polled."""

from tests.erasure.test_erasure import SETTINGS, SITE, create_canary, find_files
from tests.process.support import apply_patches
from tests.watches.support import create_watch, list_events


def test_events_expire_after_the_last_watch_is_deleted(start_cluster):
    with apply_patches("backdate_watch_events"):
        cluster = start_cluster(settings=SETTINGS, sites=1, shards=1, replicas=1, nodes_per_site=1)
    analyst, loader = cluster.create_client(SITE), cluster.create_client(SITE, "loader")
    watch, document_id = create_watch(analyst, terms=["heron"]), create_canary()
    loader.put_document(document_id, "heron")
    cluster.wait_until(lambda: list_events(analyst, watch))
    analyst.delete_watch(watch.watch_id)
    loader.delete_document(document_id)
    cluster.restart(f"{SITE}-node-0")
    cluster.create_client(SITE, "admin").erase_deleted_documents()
    assert [path for path in find_files(cluster, document_id) if "audit" not in path.parts] == []
    assert list_events(analyst, watch) == []
