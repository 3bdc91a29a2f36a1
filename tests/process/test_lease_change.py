"""P3 during a rolling change of `lease_duration_s`."""

import secrets
from pathlib import Path

import msgspec

from tenbridge.cluster.organisation import CONFIG_FILE
from tenbridge.config import NodeConfig, load_config
from tests.process.support import Gateway, create_cluster, list_replica_nodes, put_texts


def test_p3_replica_with_a_longer_lease_duration_does_not_return_a_deleted_document(tmp_path):
    with create_cluster(tmp_path, sites=1, shards=1) as cluster:
        client, gateway = cluster.create_client(role="loader"), Gateway(cluster)
        client.put_document("case-1", "forged invoice")
        *peers, changed = list_replica_nodes(client, 0)
        config_path = Path(cluster.get_process(changed).kit_directory, CONFIG_FILE)
        consortium_path = load_config(config_path, NodeConfig).consortium_file
        consortium = msgspec.toml.decode(consortium_path.read_bytes())
        consortium["settings"]["lease_duration_s"] = 25
        consortium_path.write_bytes(msgspec.toml.encode(consortium))
        cluster.restart(changed)
        cluster.wait_until_healthy()
        # The first request of any process drops a node's leases, so none may arrive after the pause.
        cluster.kill("coordinator-0")
        cluster.create_client(role="admin").erase_deleted_documents()  # The gateway calls every node.

        cluster.pause(changed)
        # These fill the leader's send window, so the delete does not wait in the paused node's socket.
        put_texts(
            cluster, {f"large-{index}": secrets.token_hex(30_000) for index in range(70)}, batch_size=10
        )
        client.delete_document("case-1")
        cluster.kill(*peers)
        cluster.resume(changed)

        assert gateway.search("forged invoice", k=1, timeout_ms=3_000).get("code") == "insufficient_coverage"
