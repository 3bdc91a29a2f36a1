"""A gateway of several processes behaves as one."""

import contextlib
import os
import signal
import socket
import ssl
from collections import Counter
from pathlib import Path
from urllib.parse import urlsplit

import msgspec
import pytest
from prometheus_client.parser import text_string_to_metric_families

from tenbridge.config import GatewayConfig, encode_config, load_config
from tenbridge.encoder.hashed import create_hashed_encoder
from tenbridge.gateway.writes.bodies import LARGE_BUDGET_BYTES
from tenbridge.limits import MAX_BODY_BYTES
from tests.audit.test_write_failures import fail_audit_writes
from tests.operations.support import SETTINGS, create_http_client, run_load, run_provision_command
from tests.security.support import get_config_path
from tests.support import LocalCluster, wait_until
from tests.support.commands import run_command

GATEWAY = "site-00-gateway-0"
PROCESS_COUNT = 3


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("processes"), SETTINGS, sites=1, shards=1) as cluster:
        path = get_config_path(cluster, GATEWAY)
        config = load_config(path, GatewayConfig)
        path.write_bytes(
            encode_config(msgspec.structs.replace(config, min_processes=PROCESS_COUNT, pseudonym_key=None))
        )
        cluster.restart(GATEWAY)
        yield cluster


@pytest.fixture
def connections(cluster):
    with connect_to_each_process(cluster) as connections:
        yield connections


@contextlib.contextmanager
def open_connection(cluster):
    site = cluster.state.sites[0]
    with create_http_client(cluster.state.ca_file, site.tokens["analyst"]) as http:
        http.base_url = site.gateway_urls[0]
        # The default would close the connection after 5 s without a request.
        http._transport._pool._keepalive_expiry = None
        yield http


@contextlib.contextmanager
def connect_to_each_process(cluster):
    """Yield HTTP clients with one open connection each, by the pid that serves it."""
    connections = {}
    with contextlib.ExitStack() as stack:

        def add_connection():
            http = stack.enter_context(open_connection(cluster))
            connections[find_serving_pid(cluster, http)] = http
            return len(connections) == PROCESS_COUNT

        wait_until(add_connection)
        # A change of the set of processes ends the connections that were open before it.
        connections.clear()
        wait_until(add_connection)
        yield connections


def list_pids(cluster):
    """Return the running members of the gateway's process group."""
    group_id, pids = cluster.get_process(GATEWAY).pid, []
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            state, _, process_group, *_ = (path / "stat").read_text().rpartition(")")[2].split()
            if int(process_group) == group_id and state != "Z":
                pids.append(int(path.name))
    return pids


def find_child_pid(cluster):
    return max(set(list_pids(cluster)) - {cluster.get_process(GATEWAY).pid})


def find_serving_pid(cluster, http):
    def send_request():
        response = http.get("/livez")
        return response.headers.get("Connection") != "close" and response

    client_port = wait_until(send_request).extensions["network_stream"].get_extra_info("client_addr")[1]
    ports = [f"{port:04X}" for port in (http.base_url.port, client_port)]

    def find_owner():
        rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()]
        links = {f"socket:[{row[9]}]" for row in rows if [address[-4:] for address in row[1:3]] == ports}
        owners = []
        for pid in list_pids(cluster):
            for path in Path(f"/proc/{pid}/fd").glob("*"):
                with contextlib.suppress(OSError):
                    owners += [pid] if str(path.readlink()) in links else []
        return len(owners) == 1 and owners[0]

    return wait_until(find_owner)


def send_search(http, **options):
    return http.post("/v1/search", json={"query": "invoice", "timeout_ms": 20_000}, **options)


def start_request(cluster, stack, path, role, body_bytes):
    """Send only the headers, on a new connection. Status 100 shows that the handler waits for the body."""
    site = cluster.state.sites[0]
    address, context = (
        urlsplit(site.gateway_urls[0]),
        ssl.create_default_context(cafile=cluster.state.ca_file),
    )
    plain_socket = socket.create_connection((address.hostname, address.port), 60)
    tls_socket = stack.enter_context(context.wrap_socket(plain_socket, server_hostname=address.hostname))
    stream = stack.enter_context(tls_socket.makefile("rwb", buffering=0))
    stream.write(
        f"POST {path} HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer {site.tokens[role]}\r\n"
        f"Expect: 100-continue\r\nContent-Length: {body_bytes}\r\n\r\n".encode()
    )
    return stream


def read_status(stream):
    return int(stream.read(100).split()[1])


def read_metric(http, name):
    families = text_string_to_metric_families(http.get("/metrics").text)
    (value,) = [
        each.value for family in families for each in family.samples if each.name == f"tenbridge_{name}"
    ]
    return value


def query_audit(cluster, http, **filters):
    headers = {"Authorization": f"Bearer {cluster.state.sites[0].tokens['auditor']}"}
    response = http.post("/v1/audit/query", json={"include_nodes": False, **filters}, headers=headers)
    return response.raise_for_status().json()["records"]


def test_children_refuse_all_but_revocations_while_the_parent_is_paused(cluster, connections):
    parent_pid = cluster.get_process(GATEWAY).pid
    child_pid = max(connections.keys() - {parent_pid})
    cluster.create_client(role="admin").create_token("leaver", "analyst")
    admin_headers = {"Authorization": f"Bearer {cluster.state.sites[0].tokens['admin']}"}
    # A refusal that precedes the request's body ends its connection, and a paused parent accepts no new one.
    with connect_to_each_process(cluster) as admin_connections:
        http, admin_http = connections[child_pid], admin_connections[child_pid]
        os.kill(parent_pid, signal.SIGSTOP)
        try:
            wait_until(lambda: "cannot write its audit log" in send_search(http).text, 30)
            response = admin_http.delete("/v1/tokens/leaver", headers=admin_headers, timeout=60)
            assert response.status_code == 200
        finally:
            os.kill(parent_pid, signal.SIGCONT)

    def is_every_process_serving():
        with connect_to_each_process(cluster) as new_connections:
            assert new_connections.keys() == connections.keys()
            return all(send_search(each).is_success for each in new_connections.values())

    wait_until(is_every_process_serving)


def test_connections_are_spread_evenly(cluster, connections):
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(open_connection(cluster)) for _ in range(4 * PROCESS_COUNT)]
        assert Counter(find_serving_pid(cluster, http) for http in clients) == dict.fromkeys(connections, 4)


def test_every_process_reports_the_sum_of_the_metrics(connections):
    clients = list(connections.values())
    initial_count = read_metric(clients[0], "search_latency_seconds_count")
    for http in clients * 2:
        send_search(http).raise_for_status()
    for http in clients:
        assert read_metric(http, "search_latency_seconds_count") == initial_count + 2 * PROCESS_COUNT
        assert read_metric(http, "serving_processes") == PROCESS_COUNT
        assert http.get("/readyz").status_code == 200
        assert http.get("/v1/status").json()["site"] == "site-00"


def test_one_audit_log_holds_the_requests_of_all_processes_under_one_pseudonym(cluster, connections):
    clients, pseudonyms = list(connections.values()), set()
    for index, http in enumerate(clients):
        request_id = send_search(http).json()["request_id"]
        (record,) = query_audit(cluster, clients[index - 1], request_id=request_id)
        pseudonyms.add(record["fields"]["pseudonym"])
    assert len(pseudonyms) == 1


def test_every_process_refuses_searches_while_the_audit_log_fails(cluster, connections):
    def have_status(expected_status):
        return all(send_search(http).status_code == expected_status for http in connections.values())

    with fail_audit_writes(cluster, "site-00", GATEWAY):
        wait_until(lambda: have_status(503))
        assert {http.get("/readyz").status_code for http in connections.values()} == {503}
    wait_until(lambda: have_status(200))


def test_revoked_token_is_refused_by_every_process_at_once(cluster, connections):
    admin_headers = {"Authorization": f"Bearer {cluster.state.sites[0].tokens['admin']}"}
    for pid, revoking_http in connections.items():
        token = cluster.create_client(role="admin").create_token(f"user-{pid}", "analyst")
        headers = {"Authorization": f"Bearer {token.secret}"}
        assert {send_search(http, headers=headers).status_code for http in connections.values()} == {200}
        revoking_http.delete(f"/v1/tokens/{token.name}", headers=admin_headers).raise_for_status()
        assert {send_search(http, headers=headers).status_code for http in connections.values()} == {401}


def test_activation_waits_for_every_process_and_no_version_goes_backward(cluster, connections):
    coordinator, child_pid = cluster.create_coordinator_client(), find_child_pid(cluster)
    parent_http = connections[cluster.get_process(GATEWAY).pid]
    load_count = cluster.read_log(GATEWAY).count("loaded the model")

    def list_blockers():
        return [build["blockers"] for build in parent_http.get("/v1/status").json()["builds"]]

    os.kill(child_pid, signal.SIGSTOP)
    try:
        version = coordinator.publish_model(create_hashed_encoder(4096, seed=1).serialize())
        wait_until(lambda: cluster.read_log(GATEWAY).count("loaded the model") > load_count)
        wait_until(lambda: [f"{GATEWAY} is loading the model"] in list_blockers())
        wait_until(lambda: read_metric(parent_http, "serving_processes") == PROCESS_COUNT - 1)
        assert [f"{GATEWAY} is loading the model"] in list_blockers()
        versions = [send_search(parent_http).json()["model_version"]]
        assert versions == [version - 1]
    finally:
        os.kill(child_pid, signal.SIGCONT)

    def search_at_each_process():
        versions.extend(send_search(http).json()["model_version"] for http in connections.values())
        return versions[-PROCESS_COUNT] == version

    wait_until(search_at_each_process)
    assert versions == sorted(versions)


def test_reload_reaches_every_process(cluster, connections):
    address = urlsplit(cluster.state.sites[0].gateway_urls[0])

    def read_certificates():
        return {ssl.get_server_certificate((address.hostname, address.port)) for _ in connections}

    old_certificates = read_certificates()
    run_provision_command(cluster, "site-00", "renew", GATEWAY)
    with run_load(cluster, ["site-00"]):
        os.kill(cluster.get_process(GATEWAY).pid, signal.SIGHUP)
        wait_until(lambda: read_certificates().isdisjoint(old_certificates))


def test_crashed_child_is_replaced_although_the_configuration_file_is_invalid(cluster, connections):
    child_pid, path = find_child_pid(cluster), get_config_path(cluster, GATEWAY)
    send_search(connections[child_pid]).raise_for_status()
    search_count = read_metric(connections[child_pid], "search_latency_seconds_count")
    content = path.read_bytes()
    path.write_text("invalid")
    try:
        os.kill(child_pid, signal.SIGKILL)
        wait_until(lambda: not Path(f"/proc/{child_pid}").exists())
        with connect_to_each_process(cluster) as new_connections:
            (new_pid,) = new_connections.keys() - connections
            http = new_connections[new_pid]
            send_search(http).raise_for_status()
            assert read_metric(http, "search_latency_seconds_count") == search_count + 1
            (record,) = query_audit(cluster, http, kind="child_crash")
            assert record["fields"] == {"exit_code": -signal.SIGKILL}
    finally:
        path.write_bytes(content)


def test_large_bodies_share_one_budget_which_a_crashed_child_does_not_keep(cluster, connections):
    def start_uploads(stack, count):
        return [
            read_status(start_request(cluster, stack, "/v1/documents", "loader", MAX_BODY_BYTES))
            for _ in range(count)
        ]

    body_count = LARGE_BUDGET_BYTES // MAX_BODY_BYTES
    with contextlib.ExitStack() as stack:
        assert start_uploads(stack, body_count + 1) == [100] * body_count + [429]
        os.kill(child_pid := find_child_pid(cluster), signal.SIGKILL)
        wait_until(lambda: not Path(f"/proc/{child_pid}").exists())
    with contextlib.ExitStack() as stack:
        assert start_uploads(stack, body_count) == [100] * body_count


@pytest.mark.parametrize("send_signal", [os.kill, os.killpg])
def test_termination_finishes_and_audits_the_requests_of_every_process(cluster, connections, send_signal):
    body, request_ids = b'{"query": "invoice", "timeout_ms": 20000}', []
    address = urlsplit(cluster.state.sites[0].gateway_urls[0])
    with contextlib.ExitStack() as stack:
        streams = [start_request(cluster, stack, "/v1/search", "analyst", len(body)) for _ in connections]
        assert set(map(read_status, streams)) == {100}
        send_signal(cluster.get_process(GATEWAY).pid, signal.SIGTERM)

        def is_port_closed():
            with socket.socket() as probe:
                return probe.connect_ex((address.hostname, address.port)) != 0

        wait_until(is_port_closed)
        for stream in streams:
            stream.write(body)
            request_ids.append(msgspec.json.decode(stream.read().partition(b"\r\n\r\n")[2])["request_id"])
    wait_until(lambda: not list_pids(cluster))
    run_command("audit", "verify", cluster.get_process(GATEWAY).data_directory)
    cluster.restart(GATEWAY)
    with open_connection(cluster) as http:
        for request_id in request_ids:
            (record,) = query_audit(cluster, http, request_id=request_id)
            assert record["fields"]["status"] == 200


def test_children_end_with_a_killed_parent(cluster, connections):
    assert set(list_pids(cluster)) == set(connections)
    os.kill(cluster.get_process(GATEWAY).pid, signal.SIGKILL)
    wait_until(lambda: not list_pids(cluster))
    cluster.restart(GATEWAY)
