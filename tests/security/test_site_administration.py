"""Policy, named tokens and audit on a cluster in which one node of each site does not host shard 0."""

import asyncio
import json
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

from tenbridge import AsyncClient, Client
from tenbridge.errors import (
    AuthenticationError,
    ConflictError,
    InvalidRequestError,
    NotFoundError,
    PermissionDeniedError,
    UnavailableError,
)
from tenbridge.gateway.authentication import MAX_REVOCATION_DELAY_S
from tenbridge.protocol.search import SEARCH_SITE, QueryBatch, SearchOptions, SiteRequest
from tests.security.support import open_network
from tests.support import LocalCluster, wait_until
from tests.support.commands import run_command, run_json_command

TIMEOUT_MS = 30_000


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    settings = {"min_coverage": 0.5, "encoder_buckets": 4096}
    topology = {"sites": 2, "shards": 4, "nodes_per_site": 4, "gateways_per_site": 2}
    with LocalCluster(tmp_path_factory.mktemp("administration"), settings, **topology) as cluster:
        for site in cluster.site_names:
            cluster.create_client(site, "loader").put_document(f"case-{site}", "forged invoice")
        yield cluster


@pytest.fixture
def admin(cluster):
    client = cluster.create_client("site-00", "admin", read_retry_timeout_s=60)
    yield client
    cluster.wait_until_healthy()
    client.change_policy(
        released_fields=[],
        serve_foreign=True,
        unblock_sites=["site-01"],
        default_quota=None,
        quotas={"site-01": None},
    )
    wait_until(lambda: not list_missing_sites(cluster, "site-01"))


def list_missing_sites(cluster, site):
    response = cluster.create_client(site).search("invoice", timeout_ms=TIMEOUT_MS)
    return [(missing.site, missing.reason) for missing in response.missing_sites]


def list_nodes(cluster, *, with_shard_zero):
    names = cluster.list_names("node", "site-00")
    return [name for name in names if (0 in cluster.get_process(name).shards) == with_shard_zero]


def create_request(cluster, query_count=1):
    model = cluster.create_coordinator_client().list_models().models[0]
    vectors = np.ones((query_count, 128), np.float32).tobytes()
    return SiteRequest(QueryBatch(model.version, model.sha256, vectors, [10] * query_count, SearchOptions()))


def search_nodes(cluster, names, query_count=1):
    """Return the failure, or None, with which each node answers a gateway of site-01."""
    request = create_request(cluster, query_count)

    async def call_nodes():
        with open_network(cluster, "site-01-gateway-0") as network:
            return [(await network.get_peer(name).call(SEARCH_SITE, request, 30)).failure for name in names]

    return asyncio.run(call_nodes())


def open_gateway(cluster, index, secret, site="site-00"):
    state = cluster.state
    return Client(state.get_site(site).gateway_urls[index], secret, state.ca_file, read_retry_timeout_s=0)


@pytest.mark.parametrize("change", [{"block_sites": ["site-01"]}, {"serve_foreign": False}])
def test_block_applies_at_every_node_and_spares_probes_and_own_searches(cluster, admin, change):
    nodes = cluster.list_names("node", "site-00")
    wait_until(lambda: search_nodes(cluster, nodes) == [None] * 4)
    admin.change_policy(**change)
    assert None not in search_nodes(cluster, nodes)
    assert list_missing_sites(cluster, "site-01") == [("site-00", "refused")]
    assert list_missing_sites(cluster, "site-00") == []
    assert search_nodes(cluster, nodes, query_count=0) == [None] * 4


@pytest.mark.parametrize("with_shard_zero", [False, True])
def test_node_that_missed_a_block_answers_no_search(cluster, admin, with_shard_zero):
    name = list_nodes(cluster, with_shard_zero=with_shard_zero)[0]
    request = create_request(cluster)

    async def search_across_block():
        with open_network(cluster, "site-01-gateway-0") as network:
            peer = network.get_peer(name)
            await peer.call(SEARCH_SITE, request, 30)
            cluster.pause(name)
            try:
                await asyncio.to_thread(admin.change_policy, block_sites=["site-01"])
                calls = [asyncio.create_task(peer.call(SEARCH_SITE, request, 30)) for _ in range(20)]
                await asyncio.sleep(0.1)
            finally:
                cluster.resume(name)
            return await asyncio.gather(*calls)

    assert all(reply.failure and not reply.hits.block for reply in asyncio.run(search_across_block()))


def test_nodes_with_empty_disks_learn_the_policy_before_they_answer(cluster, admin):
    admin.change_policy(block_sites=["site-01"])
    for with_shard_zero in (False, True):
        name = list_nodes(cluster, with_shard_zero=with_shard_zero)[0]
        cluster.wipe(name)
        cluster.restart(name)
        failures = search_nodes(cluster, [name] * 5)
        assert None not in failures
        wait_until(lambda name=name: search_nodes(cluster, [name]) == ["refused"])
        cluster.wait_until_healthy("site-00")


def test_quota_is_shared_by_the_nodes_of_the_site(cluster, admin):
    nodes = cluster.list_names("node", "site-00")
    admin.change_policy(default_quota=1_000, quotas={"site-01": 1})
    wait_until(lambda: search_nodes(cluster, nodes[:1]) == ["refused"])
    # The other nodes could each admit a batch until the first one's report arrives, so give it time.
    time.sleep(2)
    assert search_nodes(cluster, nodes[1:]) == ["refused"] * 3
    assert list_missing_sites(cluster, "site-01") == [("site-00", "refused")]
    assert list_missing_sites(cluster, "site-00") == []


def test_quota_usage_survives_a_restart(cluster, admin):
    names = list_nodes(cluster, with_shard_zero=False)[:1]
    # The high quota drains earlier usage, so the bucket stays used for a whole minute from here.
    for quota in (1_000_000, 1):
        admin.change_policy(quotas={"site-01": quota})
        wait_until(lambda: search_nodes(cluster, names) == [None])
    assert search_nodes(cluster, names) == ["refused"]
    cluster.terminate(*names)
    cluster.start()
    failures = []
    wait_until(lambda: failures.extend(search_nodes(cluster, names)) or "refused" in failures)
    assert None not in failures


def test_concurrent_changes_are_all_applied(cluster, admin):
    revision = admin.get_policy().revision
    changes = [{"released_fields": ["b", "a"]}, {"default_quota": 99_999}, {"block_sites": ["site-01"]}]
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda change: admin.change_policy(**change), changes))
    policy = admin.get_policy()
    assert (policy.released_fields, policy.default_quota, policy.blocked_sites) == (
        ["a", "b"],
        99_999,
        ["site-01"],
    )
    with pytest.raises(ConflictError, match=f"if_revision={revision}"):
        admin.change_policy(unblock_sites=["site-01"], if_revision=revision)


@pytest.mark.parametrize(
    ("change", "message"),
    [
        ({"block_sites": ["site-1"]}, "site='site-1'"),
        ({"block_sites": ["site-00"]}, "site='site-00'"),
        ({"block_sites": "site-01"}, "block_sites='site-01'"),
        ({"default_quota": 0}, "default_quota=0"),
        ({"quotas": {"site-01": -1}}, "quotas"),
    ],
)
def test_invalid_change_names_its_cause(cluster, change, message):
    with pytest.raises(InvalidRequestError, match=message):
        cluster.create_client("site-00", "admin").change_policy(**change)


def test_named_token_is_valid_at_every_gateway_until_revoked(cluster, admin):
    secret = admin.create_token("ana@north.example", "analyst").secret
    with open_gateway(cluster, 0, secret) as first, open_gateway(cluster, 1, secret) as second:
        assert first.get_document("case-site-00") == second.get_document("case-site-00")
        with pytest.raises(PermissionDeniedError):
            second.list_tokens()
        with pytest.raises(ConflictError, match="revoke"):
            admin.create_token("ana@north.example", "admin")
        with open_gateway(cluster, 0, secret, "site-01") as foreign, pytest.raises(AuthenticationError):
            foreign.get_status()
        assert admin.revoke_token("ana@north.example").state == "revoked"
        time.sleep(MAX_REVOCATION_DELAY_S)
        admin.create_token("ana@north.example", "loader")
        for client in (first, second):
            with pytest.raises(AuthenticationError, match="revoked"):
                client.get_status()
    files = [path for path in cluster.directory.rglob("*") if path.is_file()]
    assert not any(secret.encode() in path.read_bytes() for path in files if path.exists())


def test_named_token_expires(cluster, admin):
    token = admin.create_token("temporary", "analyst", lifetime_s=1)
    wait_until(lambda: time.time() > token.expires_at.timestamp())
    with (
        open_gateway(cluster, 1, token.secret) as client,
        pytest.raises(AuthenticationError, match="expired"),
    ):
        client.get_status()
    with pytest.raises(NotFoundError):
        admin.revoke_token("nobody")
    with pytest.raises(ConflictError, match="configuration file"):
        admin.revoke_token("analyst")


def test_gateway_without_its_nodes_refuses_named_tokens_but_not_bootstrap_tokens(cluster, admin):
    secret = admin.create_token("isolated", "analyst").secret
    nodes = cluster.list_names("node", "site-00")
    with open_gateway(cluster, 0, secret) as client:
        client.get_status()
        cluster.terminate(*nodes)
        try:
            time.sleep(MAX_REVOCATION_DELAY_S)
            with pytest.raises(UnavailableError, match="named tokens"):
                client.search("invoice")
            assert list_missing_sites(cluster, "site-00") == [("site-00", "unreachable")]
        finally:
            cluster.restart(*nodes)
        wait_until(lambda: client.get_document("case-site-00"))


def test_audit_records_of_both_ends_join_by_request_id(cluster, admin):
    secret = admin.create_token("bo", "analyst").secret
    pseudonyms = set()
    for index in range(2):
        with open_gateway(cluster, index, secret) as client:
            request_id = client.search("invoice", purpose="case 7\n", timeout_ms=TIMEOUT_MS).request_id
        with open_gateway(cluster, index, cluster.state.sites[0].tokens["auditor"]) as auditor:
            (asked,) = auditor.query_audit(request_id=request_id).records
        served = cluster.create_client("site-01", "auditor").query_audit(request_id=request_id).records[0]
        assert (asked.user, asked.fields["status"], asked.fields["own_ids"]) == ("bo", 200, ["case-site-00"])
        assert (served.kind, served.user) == ("foreign_search", asked.fields["pseudonym"])
        gateway = f"site-00-gateway-{index}"
        assert served.fields == {
            "site": "site-00",
            "gateway": gateway,
            "admitted": True,
            "purpose": "case 7\n",
            "hit_ids": ["case-site-01"],
        }
        assert "invoice" not in repr([asked, served])
        pseudonyms.add(served.user)
    assert len(pseudonyms) == 1


def test_refusals_reads_and_writes_are_audited(cluster):
    analyst, auditor = cluster.create_client(), cluster.create_client(role="auditor")
    with pytest.raises(PermissionDeniedError) as refusal:
        analyst.delete_document("case/1")
    (record,) = auditor.query_audit(request_id=refusal.value.fields["request_id"]).records
    assert (record.user, record.fields["status"], record.fields["path"]) == (
        "analyst",
        403,
        "/v1/documents/case%2F1",
    )
    cluster.create_client(role="loader").delete_documents(["case/2"])
    assert auditor.query_audit(user="loader").records[-1].fields["ids"] == ["case/2"]


def test_pages_return_each_record_once(cluster):
    async def read_pages(limit):
        state = cluster.state
        records, cursor = [], None
        async with AsyncClient(
            state.sites[1].gateway_urls[0], state.sites[1].tokens["auditor"], state.ca_file
        ) as client:
            while True:
                page = await client.query_audit(kind="foreign_search", limit=limit, cursor=cursor)
                records += map(repr, page.records)
                if (cursor := page.cursor) is None:
                    return sorted(records)

    for _ in range(6):
        list_missing_sites(cluster, "site-00")
        asyncio.run(read_pages(10_000))
    assert asyncio.run(read_pages(1)) == asyncio.run(read_pages(10_000)) != []


def test_commands(cluster, admin):
    options = ("--directory", cluster.directory)
    assert "site-01" in run_command("policy", "block", "site-01", *options).stdout
    run_command("policy", "unblock", "site-01", *options)
    run_command("policy", "release", "country", *options)
    run_command("policy", "quota", "600", "site-01", *options)
    policy = run_json_command("policy", "block", "--all", *options)
    assert (policy["serve_foreign"], policy["blocked_sites"]) == (False, [])
    assert (policy["released_fields"], policy["quotas"]) == (["country"], {"site-01": 600})
    assert "--all" in run_command("policy", "block", *options, expected_exit_code=1).stderr

    secret = run_command("token", "create", "cy", "--role", "Admin", *options).stdout.strip()
    run_command("token", "revoke", "cy", "--token", secret, *options)
    assert run_json_command("token", "list", *options)[-1]["state"] == "revoked"

    filters = ("--kind", "token_revocation", "--user", "cy", "--since", "2020-01-01")
    data_directory = Path(cluster.get_process("site-00-gateway-0").data_directory)
    for source in (options, [data_directory]):
        (line,) = run_command("audit", "export", *source, *filters).stdout.splitlines()
        assert json.loads(line)["fields"] == {"name": "cy"}
    starts = run_command("audit", "export", "--kind", "start", *options).stdout.splitlines()
    assert len({json.loads(line)["process"] for line in starts}) == 6

    logs = run_json_command("audit", "verify", cluster.directory)
    assert len([name for name in logs if Path(name).parent.name != "recovered"]) == 12
    (summary,) = run_json_command("audit", "verify", data_directory).values()
    run_command("audit", "verify", data_directory, "--head", summary["head"])
    assert (
        "rewritten"
        in run_command("audit", "verify", data_directory, "--head", "ab", expected_exit_code=1).stderr
    )
