"""A site that has lost data refuses other members until it is reopened. `site-00` loses the data."""

import time

import pytest

from tenbridge import Client
from tenbridge.errors import AuthenticationError, PermissionDeniedError
from tests.backup.support import wait_for_policy_copy
from tests.process.support import SEARCH_TIMEOUT_MS, Gateway, get_data_directory, repeat_in_background
from tests.support import LocalCluster, wait_until
from tests.support.commands import run_command, run_json_command

OWNER, OTHER = "site-00", "site-01"
SETTINGS = {"encoder_buckets": 4096, "min_coverage": 0.5}


@pytest.fixture(scope="module")
def replicated_cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("replicated"), SETTINGS, sites=2, shards=2) as cluster:
        yield cluster


def prepare_site(cluster):
    """Load documents, and return an admin's client."""
    loader = cluster.create_client(OWNER, "loader")
    loader.put_documents({"id": f"a-{index}", "text": f"case file {index}"} for index in range(20))
    wait_until((get_data_directory(cluster, f"{OWNER}-gateway-0") / "site-id").exists)
    wait_for_policy_copy(cluster, cluster.create_client(OWNER, "admin").get_policy().revision)
    wait_until(lambda: not search_from_other_site(cluster).missing_sites)
    return cluster.create_client(OWNER, "admin", read_retry_timeout_s=60)


def search_from_other_site(cluster):
    return cluster.create_client(OTHER).search("case file", timeout_ms=SEARCH_TIMEOUT_MS)


def list_own_notices(cluster):
    response = cluster.create_client(OWNER).search("case file", timeout_ms=SEARCH_TIMEOUT_MS)
    return [notice.code for notice in response.notices]


def check_closure(cluster, reason):
    """No search from the start of the nodes on may count the site as covered."""
    admin = cluster.create_client(OWNER, "admin")

    def is_healthy_and_refusing():
        response = search_from_other_site(cluster)
        coverages.add((response.coverage.covered_site_count, len(response.hits)))
        is_decided = all(missing.reason == "refused" for missing in response.missing_sites)
        return is_decided and admin.get_status().replicas_healthy

    coverages = set()
    wait_until(is_healthy_and_refusing)
    assert coverages == {(1, 0)}
    assert not wait_until(lambda: (status := admin.get_status()).active_version and status).healthy
    assert reason in admin.get_policy().closed_reason
    assert any(reason in each and "tenbridge policy reopen" in each for each in admin.get_status().problems)
    assert list_own_notices(cluster) == ["data_loss"]


def reopen_site(cluster):
    wait_until(lambda: cluster.create_client(OWNER, "admin").get_policy().serve_foreign)
    assert run_json_command("policy", "reopen", "--directory", cluster.directory)["closed_reason"] is None
    wait_until(lambda: not search_from_other_site(cluster).missing_sites)
    wait_until(lambda: cluster.create_client(OWNER).get_status().problems == [])
    wait_until(lambda: list_own_notices(cluster) == [])


def open_client(cluster, token):
    return Client(cluster.state.get_site(OWNER).gateway_urls, token.secret, cluster.state.ca_file)


def test_restore_from_nothing_serves_no_member_content_or_token(replicated_cluster, tmp_path):
    cluster = replicated_cluster
    admin, requester = prepare_site(cluster), cluster.create_client(OTHER)
    request_id = requester.request_access(OWNER, "a-1", "reason").request_id
    revision = cluster.create_client(OWNER).get_document("a-1").revision
    cluster.create_client(OWNER, "approver").approve_access_request(request_id, revision, full_text=True)
    kept, revoked = admin.create_token("kept", "admin"), admin.create_token("revoked", "admin")
    admin.create_backup(tmp_path / "backup")
    admin.revoke_token("revoked")

    cluster.wipe(*cluster.list_names("node", OWNER))
    output = run_command("cluster", "restore", tmp_path / "backup", "--directory", cluster.directory).stdout

    check_closure(cluster, "restored from nothing")
    assert "tenbridge policy reopen" in output
    with pytest.raises(PermissionDeniedError):
        requester.get_access_request(request_id)
    wait_until(lambda: admin.list_tokens()[-1].state == "revoked")
    assert {token.state for token in admin.list_tokens()[:-1]} == {"suspended"}
    for token, state in ((kept, "suspended"), (revoked, "revoked")):
        with open_client(cluster, token) as client, pytest.raises(AuthenticationError, match=state):
            client.change_policy(reopen=True)
    with open_client(cluster, admin.create_token("new", "analyst")) as client:
        assert client.search("case file", timeout_ms=SEARCH_TIMEOUT_MS).hits == []
    assert admin.change_policy(serve_foreign=True).closed_reason is not None

    reopen_site(cluster)
    assert requester.get_access_request(request_id).content.text == "case file 1"
    assert [token.state for token in admin.list_tokens()[-3:]] == ["valid", "revoked", "valid"]
    with open_client(cluster, kept) as client:
        assert client.get_policy().closed_reason is None


def test_replacement_closes_the_site_once_and_only_if_data_is_at_risk(replicated_cluster):
    cluster = replicated_cluster
    admin, (first, second, _) = prepare_site(cluster), cluster.list_names("node", OWNER)
    replacement = ("cluster", "replace", first, "--accept-data-loss", "--directory", cluster.directory)
    admin.create_token("at-risk", "analyst")
    cluster.kill(first)
    run_command(*replacement)
    cluster.wait_until_healthy(OWNER)
    assert admin.get_policy().closed_reason is None

    cluster.kill(first)
    cluster.wipe(second)
    cluster.restart(second)
    # The intact third node has every write, and rightly serves until its read leases expire.
    wait_until(lambda: not any(each.caught_up for node in admin.get_status().nodes for each in node.replicas))
    run_command(*replacement)
    check_closure(cluster, "shard 0 may have lost acknowledged writes")
    assert admin.list_tokens()[-1].state == "suspended"

    reopen_site(cluster)
    cluster.restart(*cluster.list_names(site=OWNER))
    cluster.wait_until_healthy(OWNER)
    assert admin.get_policy().closed_reason is None


@pytest.mark.parametrize("shard", [0, 1])
def test_loss_of_every_copy_of_a_shard_closes_the_site(start_cluster, shard):
    cluster = start_cluster(settings=SETTINGS, sites=2, shards=2, replicas=1, nodes_per_site=2)
    prepare_site(cluster)
    (name,) = (each.name for each in cluster.state.processes if each.site == OWNER and shard in each.shards)
    cluster.wipe(name)
    cluster.restart(name)
    check_closure(cluster, f"shard {shard} lost every copy")
    reopen_site(cluster)


def test_loss_of_all_nodes_and_the_following_restore_each_close_the_site(start_cluster, tmp_path):
    cluster = start_cluster(settings=SETTINGS, sites=2, shards=2, replicas=1, nodes_per_site=1)
    admin = prepare_site(cluster)
    admin.create_backup(tmp_path / "backup")
    assert admin.restore_backup(tmp_path / "backup").restored_count == 0
    assert admin.get_policy().closed_reason is None

    cluster.wipe(f"{OWNER}-node-0")
    cluster.restart(f"{OWNER}-gateway-0", f"{OWNER}-node-0")
    wait_until(lambda: admin.get_policy().closed_reason)
    check_closure(cluster, "shard 0 lost every copy")
    reopen_site(cluster)

    assert admin.restore_backup(tmp_path / "backup").restored_count == 20
    check_closure(cluster, "restored from a backup")


def test_read_lease_from_before_a_replacement_serves_no_hit_after_the_closure(start_cluster):
    cluster = start_cluster(settings=SETTINGS | {"lease_duration_s": 10}, sites=2, shards=2)
    admin, (first, second, _) = prepare_site(cluster), cluster.list_names("node", OWNER)
    gateway, hit_times = Gateway(cluster, OTHER), []

    def record_hit_time():
        send_time = time.monotonic()
        if gateway.search("case file").get("hits"):
            hit_times.append(send_time)

    with repeat_in_background(record_hit_time):
        wait_until(lambda: hit_times)
        cluster.kill(first, second)
        cluster.wipe(second)
        cluster.restart(second)
        run_command("cluster", "replace", first, "--accept-data-loss", "--directory", cluster.directory)
        wait_until(lambda: admin.get_policy().closed_reason)
        closure_time = time.monotonic()
        check_closure(cluster, "may have lost acknowledged writes")
    assert hit_times[-1] < closure_time
