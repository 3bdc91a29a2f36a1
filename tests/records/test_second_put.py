"""A put is not acknowledged while a paused replica may still serve what an earlier write has hidden."""

from concurrent.futures import ThreadPoolExecutor

from tenbridge.storage import hidden_records
from tests.support import wait_until

LEASE_DURATION_S = 8
FIRST_WRITES = {
    "shortened": lambda loader: loader.put_document("shortened", chunks=["first"]),
    "deleted": lambda loader: loader.delete_document("deleted"),
    "private": lambda loader: loader.put_document("private", chunks=["first", "second"], private=True),
}


def test_put_waits_for_the_barrier_of_an_earlier_write_of_its_record(start_cluster):
    settings = {"encoder_buckets": 256, "lease_duration_s": LEASE_DURATION_S}
    cluster = start_cluster(settings=settings, sites=1, shards=1, replicas=3, nodes_per_site=3)
    loader = cluster.create_client(role="loader")
    loader.put_documents({"id": each, "chunks": ["old first", "old second"]} for each in FIRST_WRITES)

    def list_followers():
        replicas = {node.name: node.replicas[0] for node in loader.get_status().nodes}
        return all(each.caught_up for each in replicas.values()) and [
            name for name, each in replicas.items() if not each.is_leader
        ]

    def is_applied(record_id):
        return [each.text for each in loader.read_documents([record_id])] != ["old first"]

    def write_twice(record_id):
        first_write = pool.submit(FIRST_WRITES[record_id], loader)
        wait_until(lambda: is_applied(record_id))
        loader.put_document(record_id, chunks=["new", "new"] if record_id == "private" else ["new"])
        # Barriers complete in order, so the first reply is at most in transit.
        first_write.result(timeout=LEASE_DURATION_S / 4)

    cluster.pause(wait_until(list_followers)[-1])
    with ThreadPoolExecutor(2 * len(FIRST_WRITES)) as pool:
        for future in [pool.submit(write_twice, each) for each in FIRST_WRITES]:
            future.result()


def test_only_recently_hidden_records_need_a_barrier(monkeypatch):
    now = 100.0
    monkeypatch.setattr(hidden_records, "read_clock", lambda: now)
    records = hidden_records.HiddenRecords()
    records.retention_s = 3
    records.add_ids([b"row#chunk=2", b"again"])
    now += 2
    records.add_ids([b"again"])
    assert records.contains_any(["other", "row"]) and not records.contains_any(["other"])
    now += 2
    assert records.contains_any(["again"]) and not records.contains_any(["row"])
    records.add_unknown_ids()
    assert records.contains_any(["other"])
    now += 3
    assert not records.contains_any(["other", "again"])
