"""A resize takes effect once per idempotency key."""

import socket

from tests.process.support import Gateway
from tests.support import wait_until


def test_late_retry_does_not_undo_a_newer_resize(start_cluster):
    cluster = start_cluster(settings={"encoder_buckets": 4096}, sites=1, shards=1)
    gateway, admin = Gateway(cluster), cluster.create_client(role="admin")
    nodes = [{"name": each.name, "address": each.address} for each in admin.get_status().placement.nodes]

    def add_spare(name, port, key):
        body = {"nodes": [*nodes, {"name": name, "address": f"127.0.0.1:{port}"}], "spare_count": 1}
        return gateway.send("PUT", "/v1/nodes", "admin", body, key).status_code

    def list_spare_names():
        placed_nodes = admin.get_status().placement.nodes[len(nodes) :]
        return [each.name for each in placed_nodes if not each.is_leaving]

    with socket.socket() as first, socket.socket() as second:
        for each in (first, second):
            each.bind(("127.0.0.1", 0))
        ports = first.getsockname()[1], second.getsockname()[1]
        assert [add_spare("first", ports[0], "1") for _ in range(2)] == [200, 200]
        assert add_spare("second", ports[1], "2") == 200
        assert add_spare("first", ports[0], "1") == 409
        assert add_spare("second", ports[1], "2") == 200
        wait_until(lambda: list_spare_names() == ["second"])
