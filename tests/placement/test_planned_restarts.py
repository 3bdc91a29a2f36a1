"""A node that stops on purpose needs no dead peer at its next start."""

import asyncio
import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest.mock import Mock

import pytest

from tenbridge.node.maintenance.restarts import RECORD_FILE, NodeRestart
from tenbridge.protocol.configuration import create_configuration
from tenbridge.replication.stop_records import RestartTokens
from tests.operations.support import SETTINGS
from tests.placement.support import check_documents, list_nodes, list_resize_arguments
from tests.process.support import Gateway, apply_patches, create_texts, put_texts
from tests.support import wait_until
from tests.support.commands import COMMAND

TEXTS = create_texts("case", 20)
VOTERS = list_nodes(0, 1, 2)


@pytest.fixture
def cluster(start_cluster, request):
    # No voter is demoted during a test.
    cluster = start_cluster(
        settings=SETTINGS | {"lease_duration_s": 10},
        sites=1,
        shards=4,
        spares_per_site=getattr(request, "param", 1),
    )
    put_texts(cluster, TEXTS)
    wait_until(
        lambda: all(
            Path(cluster.get_process(name).data_directory, "feature-level").exists() for name in VOTERS
        )
    )
    return cluster


def wait_for_writes(cluster):
    gateway = Gateway(cluster)
    for key, text in TEXTS.items():
        path, body = f"/v1/documents/{key}", {"text": text}
        wait_until(lambda path=path, body=body: gateway.send("PUT", path, "loader", body).is_success, 90)
    check_documents(cluster, list(TEXTS))


def pause_at_restart(cluster, message):
    """Start a resize, and return the first voter that logs `message`."""
    log_files = {name: Path(cluster.get_process(name).log_file) for name in VOTERS}
    pids = {name: cluster.get_process(name).pid for name in VOTERS}
    deadline = time.monotonic() + 120
    with subprocess.Popen([*COMMAND, *list_resize_arguments(cluster, 4)]) as resize:
        try:
            while time.monotonic() < deadline:
                for name, path in log_files.items():
                    if message in path.read_text():
                        os.kill(pids[name], signal.SIGSTOP)
                        return name
                time.sleep(0.002)
        finally:
            resize.kill()
    pytest.fail(f"no voter has logged message={message!r}")


def list_states(cluster, name):
    nodes = cluster.create_client().get_status().nodes
    return {replica.state for node in nodes if node.name == name for replica in node.replicas}


def test_node_that_a_move_restarts_needs_no_peer(cluster):
    name = pause_at_restart(cluster, "or to change the shards")
    cluster.kill(*(each for each in list_nodes(0, 1, 2, 3) if each != name))
    cluster.resume(name)
    wait_until(lambda: (states := list_states(cluster, name)) and "recovering" not in states, 60)


def test_sigterm_ends_a_node_that_a_move_restarts(cluster):
    name = pause_at_restart(cluster, "restarting to host")
    os.kill(cluster.get_process(name).pid, signal.SIGTERM)
    cluster.resume(name)
    wait_until(lambda: name not in cluster.list_running(), 60)


@pytest.mark.parametrize("cluster", [0, 1], indirect=True, ids=["gateway", "spare"])
def test_clean_restarts_survive_the_death_of_either_voter(cluster):
    stopped_name, *names = VOTERS
    record_file = Path(cluster.get_process(stopped_name).data_directory, RECORD_FILE)
    for dead_name in names:
        cluster.terminate(stopped_name)
        assert record_file.exists()
        cluster.kill(dead_name)
        cluster.restart(stopped_name)
        assert not record_file.exists()
        wait_for_writes(cluster)
        cluster.restart(dead_name)
        cluster.wait_until_healthy()

    cluster.kill(stopped_name)
    cluster.terminate(*names)
    cluster.restart(*names)
    wait_for_writes(cluster)


def test_stopping_node_waits_for_the_token_of_a_peer_that_has_just_started(tmp_path):
    """That peer's connection is open, and this node's own to it not yet."""
    peers = [Mock(is_connected=name == "c", identity=name) for name in "bc"]
    for peer in peers:
        peer.name = peer.identity
    network, shards, tokens = Mock(), Mock(), RestartTokens(0, "a", 1)
    network.get_site().peers, network.list_callers.return_value = peers, ["b"]
    tokens.set_configuration(create_configuration("abc"))
    shards.replicas = {0: Mock(**{"log.core.tokens": tokens})}
    shards.host.send.side_effect = lambda name, request: tokens.receive_reply(
        name, RestartTokens(0, name, 2).answer_request("a", request)
    )

    async def poll_nodes():
        asyncio.get_running_loop().call_soon(setattr, peers[0], "is_connected", True)
        await NodeRestart(network, tmp_path, Mock(level=2), asyncio.Event()).poll_nodes(shards)

    asyncio.run(poll_nodes())
    assert [call.args[0] for call in shards.host.send.call_args_list] == ["c", "b"]


def test_stopping_node_answers_its_running_search(start_cluster):
    with apply_patches("hold_scans"):
        cluster = start_cluster(settings=SETTINGS, sites=1, shards=1, replicas=1, nodes_per_site=1)
    put_texts(cluster, TEXTS)
    gateway, node = Gateway(cluster), cluster.get_process(VOTERS[0])
    (hold_file := Path(node.data_directory, "hold-scans")).touch()
    with ThreadPoolExecutor(1) as executor:
        response = executor.submit(gateway.search, "case", timeout_ms=30_000)
        wait_until(Path(node.data_directory, "scan-held").exists)
        os.kill(node.pid, signal.SIGTERM)
        wait_until(lambda: "unreachable" in str(gateway.search("case", timeout_ms=1_000)))
        hold_file.unlink()
        assert response.result().get("hits"), response.result()
    wait_until(lambda: node.name not in cluster.list_running())
