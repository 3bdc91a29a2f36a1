"""A restarted replica returns documents only once a gateway or a serving peer has confirmed its history."""

import asyncio
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from functools import partial
from unittest.mock import AsyncMock, MagicMock, Mock

import pytest

from tenbridge.config import NodeConfig
from tenbridge.errors import PermissionDeniedError, UnavailableError
from tenbridge.node.state.data_loss import DataLossGuard
from tenbridge.protocol.access_api import PageQuery
from tenbridge.protocol.access_requests import (
    LIST_ACCESS_REQUESTS,
    LIST_REQUESTERS,
    READ_ACCESS_REQUEST,
    RequesterQuery,
    ShardPageQuery,
)
from tenbridge.protocol.data_loss import PositionReport
from tenbridge.protocol.documents import compute_shard
from tenbridge.protocol.method import Empty
from tenbridge.protocol.policy import IMPORT_TRAINING_SETTINGS, SitePolicy
from tenbridge.protocol.site import SAMPLE_PAIRS, SAMPLE_TEXTS, PairsRequest, TextsRequest
from tenbridge.protocol.status import GET_NODE_STATUS
from tests.backup.support import read_gateway_file, wait_for_saved_position
from tests.backup.test_generations import GATEWAY, NODES, copy_disk, install_disk
from tests.backup.test_witnesses import SETTINGS, SINGLE_NODE
from tests.process.support import (
    Gateway,
    apply_patches,
    create_network,
    get_data_directory,
    list_replica_nodes,
)
from tests.process.test_rollout_faults import block_connections
from tests.support import wait_until

# Earlier releases served after 10 s without a report.
OBSERVATION_DURATION_S = 13


def roll_back_delete(cluster, document_id, node_names):
    """Delete the document, stop the gateway and `node_names`, and give those their disks from before."""
    old_disks = {name: copy_disk(cluster, name) for name in node_names}
    cluster.start()
    cluster.create_client(role="loader").delete_document(document_id)
    wait_for_saved_position(cluster)
    cluster.kill(GATEWAY)
    for name, disk in old_disks.items():
        install_disk(cluster, name, disk)


def wait_for_closure(cluster):
    admin = cluster.create_client(role="admin", read_retry_timeout_s=120)
    assert "may have lost" in wait_until(lambda: admin.get_policy().closed_reason)


async def call_shard(cluster, *calls, timeout_s):
    """Return the reply or the error of shard 0 for each (method, request)."""
    with closing(create_network(cluster, NODES[0], NodeConfig)) as network:
        attempts = [network.get_site("site-00").call_any(*call, timeout_s, 0) for call in calls]
        return await asyncio.gather(*attempts, return_exceptions=True)


async def is_caught_up(cluster, node_name):
    with closing(create_network(cluster, NODES[0], NodeConfig)) as network:
        status = await network.get_peer(node_name).call(GET_NODE_STATUS, Empty(), 20)
    return all(replica.caught_up for replica in status.replicas)


@pytest.mark.parametrize("node_count", [1, 3])
def test_rolled_back_shard_serves_no_deleted_document_before_its_gateway_starts(start_cluster, node_count):
    cluster = start_cluster(
        settings=SETTINGS, sites=2, shards=1, replicas=node_count, nodes_per_site=node_count
    )
    cluster.create_client(role="loader").put_document("deleted", "text")
    roll_back_delete(cluster, "deleted", NODES[:node_count])
    cluster.restart(*NODES[:node_count])
    deadline = time.monotonic() + OBSERVATION_DURATION_S
    gateway = Gateway(cluster, "site-01")
    while (body := gateway.search("text")) and time.monotonic() < deadline:
        assert not body.get("hits")
    cluster.restart(GATEWAY)
    wait_for_closure(cluster)


def test_rolled_back_shard_serves_neither_training_nor_access_requests(start_cluster):
    cluster = start_cluster(settings=SETTINGS, sites=2, **SINGLE_NODE)
    revision = cluster.create_client(role="loader").put_document("deleted", "text").revision
    request_id = cluster.create_client("site-01").request_access("site-00", "deleted", "reason").request_id
    cluster.create_client(role="approver").approve_access_request(request_id, revision, full_text=True)
    roll_back_delete(cluster, "deleted", NODES[:1])
    cluster.restart(NODES[0])
    samples = [(SAMPLE_TEXTS, TextsRequest(0, 1, 10, 0)), (SAMPLE_PAIRS, PairsRequest(0, b"", b"\xff", 10))]
    other_calls = [
        (READ_ACCESS_REQUEST, request_id),
        (LIST_ACCESS_REQUESTS, ShardPageQuery(0, None, PageQuery())),
        (LIST_REQUESTERS, RequesterQuery(0, "site-01")),
        (IMPORT_TRAINING_SETTINGS, {}),
    ]
    results = asyncio.run(call_shard(cluster, *samples, *other_calls, timeout_s=3))
    assert [each for each in results if not isinstance(each, UnavailableError)] == []
    cluster.restart(GATEWAY)
    wait_for_closure(cluster)
    assert set(map(type, asyncio.run(call_shard(cluster, *samples, timeout_s=60)))) == {PermissionDeniedError}


def test_approver_of_a_closed_site_reads_no_text_but_can_withdraw(start_cluster):
    cluster = start_cluster(settings=SETTINGS, sites=2, **SINGLE_NODE)
    requester, approver = cluster.create_client("site-01"), cluster.create_client(role="approver")
    revision = cluster.create_client(role="loader").put_document("report", "text").revision
    approved_id, pending_id = (
        requester.request_access("site-00", "report", reason).request_id for reason in ("first", "second")
    )
    approver.approve_access_request(approved_id, revision, full_text=True)
    roll_back_delete(cluster, "report", NODES[:1])
    cluster.restart(NODES[0], GATEWAY)
    wait_for_closure(cluster)
    for request_id in (approved_id, pending_id):
        with pytest.raises(PermissionDeniedError, match="may hold deleted documents"):
            approver.review_access_request(request_id)
        with pytest.raises(PermissionDeniedError, match="may hold deleted documents"):
            approver.approve_access_request(request_id, revision, full_text=True)
    inbox = {each.request_id: (each.state, each.content) for each in approver.list_access_inbox().requests}
    assert inbox == {approved_id: ("approved", None), pending_id: ("pending", None)}
    for request_id in inbox:
        declined = approver.decline_access_request(request_id)
        assert (declined.state, declined.content) == ("declined", None)


@pytest.mark.parametrize("disk_state", ["old", "empty"])
def test_submission_that_waits_for_a_lost_shard_is_refused(start_cluster, disk_state):
    cluster = start_cluster(settings=SETTINGS, sites=2, shards=2, replicas=1, nodes_per_site=2)
    requester = cluster.create_client("site-01")
    loader = cluster.create_client(role="loader")
    document_id = next(each for each in map(str, range(100)) if compute_shard(each, 2) == 1)
    loader.put_document(document_id, "text")
    wait_until((get_data_directory(cluster, GATEWAY) / "site-id").exists)
    if disk_state == "old":
        old_disk = copy_disk(cluster, NODES[1])
        cluster.start()
        loader.delete_document(document_id)
        replicas = [each for node in cluster.create_client().get_status().nodes for each in node.replicas]
        log_index = next(each.applied_index for each in replicas if each.shard == 1)
        read_report = partial(read_gateway_file, cluster, "positions", PositionReport)
        wait_until(lambda: read_report().positions.get(1, (0, 0))[1] >= log_index)
        install_disk(cluster, NODES[1], old_disk)
    else:
        cluster.wipe(NODES[1])
    with ThreadPoolExecutor() as executor:
        # Shard 0 reports an open site until shard 1 has started.
        submission = executor.submit(requester.request_access, "site-00", document_id, "reason")
        cluster.restart(NODES[1])
        with pytest.raises(PermissionDeniedError, match="does not serve"):
            submission.result()
    assert cluster.create_client(role="approver").list_access_inbox().requests == []


@pytest.mark.parametrize("disk_state", ["intact", "old", "empty"])
def test_site_without_a_gateway_serves_after_its_nodes_restart_in_turn(start_cluster, disk_state):
    cluster = start_cluster(settings=SETTINGS, sites=2, shards=1)
    for document_id in ("kept", "deleted"):
        cluster.create_client(role="loader").put_document(document_id, "text")
    roll_back_delete(cluster, "deleted", NODES[:1] if disk_state == "old" else [])
    if disk_state == "empty":
        cluster.wipe(NODES[0])
    gateway = Gateway(cluster, "site-01")
    for name in NODES:
        cluster.terminate(name)
        cluster.restart(name)
        wait_until(lambda name=name: asyncio.run(is_caught_up(cluster, name)), 9)
    assert [hit["id"] for hit in gateway.search("text")["hits"]] == ["kept"]


def test_site_without_a_gateway_serves_one_second_after_a_rolling_restart(start_cluster):
    cluster = start_cluster(settings=SETTINGS, sites=2, shards=1)
    cluster.kill(GATEWAY)
    for name in NODES:
        cluster.terminate(name)
        cluster.restart(name)
        time.sleep(1)
    assert "hits" in Gateway(cluster, "site-01").search("text", timeout_ms=1_000)


def test_restarted_site_is_missing_until_a_gateway_reports(start_cluster):
    cluster = start_cluster(settings=SETTINGS, sites=2, **SINGLE_NODE)
    cluster.create_client(role="loader").put_document("report", "text")
    cluster.kill(GATEWAY)
    cluster.restart(NODES[0])
    gateway = Gateway(cluster, "site-01")
    assert [each["site"] for each in gateway.search("text")["missing_sites"]] == ["site-00"]
    cluster.restart(GATEWAY)
    wait_until(lambda: gateway.search("text").get("hits"))


def test_restarted_leader_accepts_writes_of_a_gateway_that_cannot_reach_it(start_cluster):
    with apply_patches("simulate_unreachable_peers"):
        cluster = start_cluster(settings=SETTINGS, sites=1, shards=1)
        block_connections(cluster, GATEWAY, NODES[0])
        cluster.restart(*NODES)
    wait_until(lambda: list_replica_nodes(cluster.create_client(), 0)[0] == NODES[0])
    gateway = Gateway(cluster)
    wait_until(lambda: gateway.send("PUT", "/v1/documents/report", "loader", {"text": "text"}).is_success, 30)
    assert cluster.create_client(role="loader").get_document("report").text == "text"


def test_shard_serves_no_read_between_its_loss_and_the_closure():
    network = MagicMock()
    network.get_site().call_any = AsyncMock(return_value=SitePolicy())
    guard = DataLossGuard(network, Mock(policy=SitePolicy(), replicas={}), Mock())
    replica = Mock(record=None, rows=Mock(row_count=1))
    replica.state.store.loss_generation = 5
    with pytest.raises(UnavailableError, match="has not yet closed"):
        asyncio.run(guard.require_open_site(replica))
