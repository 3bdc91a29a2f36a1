"""No process acts on ids that another shard count has routed."""

import asyncio
from contextlib import suppress
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from tenbridge.config import GatewayConfig, SiteEntry, encode_config, load_config
from tenbridge.errors import ConfigurationError, TenbridgeError, UnavailableError
from tenbridge.node.documents.lookups import register_lookup
from tenbridge.protocol import documents
from tenbridge.protocol.write_keys import WriteOrigin
from tests.process.support import apply_patches, create_cluster, create_network
from tests.support import wait_until

GATEWAY = "site-00-gateway-0"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("shard-count")
    with create_cluster(directory, sites=1, shards=2, replicas=1, nodes_per_site=1) as cluster:
        yield cluster


def test_node_refuses_the_ids_of_another_shard(cluster):
    shard, pair = 1 - documents.compute_shard("a", 2), documents.TrainingPair("query", "a")
    calls = [
        (documents.PUT_DOCUMENTS, documents.PutRequest(shard, b"1", [documents.Document("a", "text")])),
        (documents.DELETE_DOCUMENTS, documents.DeleteRequest(shard, b"2", ["a"])),
        (documents.ADD_TRAINING_PAIRS, documents.AddPairsRequest(shard, b"3", [pair])),
        (documents.ADD_FEEDBACK, documents.FeedbackRequest(shard, b"4", pair, True)),
        (
            documents.DELETE_CASES,
            documents.DeleteCasesRequest(0, b"5", ["a"], [], origin=WriteOrigin(b"", b"", 1)),
        ),
        (documents.GET_DOCUMENT, documents.GetRequest(shard, "a")),
    ]

    async def send_calls():
        network = create_network(cluster, GATEWAY, GatewayConfig)
        try:
            for method, request in calls:
                with pytest.raises(ConfigurationError, match="shard_count=2"):
                    await network.get_site("site-00").call_leader(shard, method, request, 30)
        finally:
            network.close()

    asyncio.run(send_calls())


def test_node_serves_no_lookup_before_the_gateway_has_reported():
    network, replica, handler = Mock(), Mock(), AsyncMock()
    replica.require_witnessed_entries.side_effect = UnavailableError("no report")
    register_lookup(network, Mock(get_replica={1: replica}.get), documents.READ_DOCUMENTS, handler)
    for request in (documents.LookupRequest(1, ["a"]), 1):
        with pytest.raises(UnavailableError):
            asyncio.run(network.register.call_args.args[1](Mock(), request))
    handler.assert_not_called()


def omit_second_shard(entry_file):
    site = load_config(entry_file, SiteEntry)
    nodes = (replace(site.nodes[0], shards=(0,)),)
    entry_file.write_bytes(encode_config(replace(site, shard_count=1, nodes=nodes)))


def test_gateway_with_another_shard_count_stops(cluster):
    cluster.terminate(GATEWAY)
    entry_file = Path(cluster.get_process(GATEWAY).kit_directory) / "entry.toml"
    site = load_config(entry_file, SiteEntry)
    omit_second_shard(entry_file)
    with suppress(TenbridgeError):
        cluster.restart(GATEWAY)
    wait_until(lambda: GATEWAY not in cluster.list_running())
    assert "this gateway has shard_count=1, but its site's nodes have 2" in cluster.read_log(GATEWAY)
    entry_file.write_bytes(encode_config(site))
    cluster.restart(GATEWAY)
    cluster.wait_until_healthy()


def test_search_is_complete_before_the_gateway_notices_its_shard_count(start_cluster):
    """The node selects the shards of a search."""
    cluster = start_cluster(
        settings={"encoder_buckets": 4096}, sites=1, shards=2, replicas=1, nodes_per_site=1
    )
    cluster.create_client(role="loader").put_documents({"id": str(n), "text": "cash"} for n in range(20))
    cluster.terminate(GATEWAY)
    omit_second_shard(Path(cluster.get_process(GATEWAY).kit_directory) / "entry.toml")
    with apply_patches("delay_shard_count_check"):
        cluster.restart(GATEWAY)
    assert len(cluster.create_client().search("cash", k=20).hits) == 20
