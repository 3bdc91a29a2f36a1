"""`backup restore` applies the backup's revocations and restrictions, and revives no approval."""

import pytest

from tenbridge.protocol.admin_api import PolicyChange
from tenbridge.protocol.administration import PolicyUpdate
from tenbridge.protocol.data_loss import DataLoss, PolicyCopy
from tenbridge.protocol.policy import SitePolicy, TrainingSettings
from tenbridge.storage.access_state import AccessState
from tests.backup.test_generations import NODES, reopen_closed_site, replace_node
from tests.process.support import create_cluster
from tests.support import wait_until

BACKUP_COPY = PolicyCopy(
    SitePolicy(revision=1, blocked_sites=frozenset({"south"})), TrainingSettings(False, ("Lopez",))
)


@pytest.mark.parametrize("option", ["discard_shards", "keep_shards"])
def test_stale_replica_gets_the_revocations_and_a_discarded_one_ends_its_access_requests(tmp_path, option):
    with create_cluster(tmp_path / "cluster", sites=2, shards=2) as cluster:
        admin = cluster.create_client(role="admin", read_retry_timeout_s=60)
        loader, approver = cluster.create_client(role="loader"), cluster.create_client(role="approver")
        requester, request_ids = cluster.create_client("site-01"), {}
        for name in ("withdrawn", "approved", "declined", "pending"):
            loader.put_document(name, "case file")
            request_ids[name] = requester.request_access("site-00", name, "reason").request_id
        for name in ("withdrawn", "approved"):
            revision = loader.get_document(name).revision
            approver.approve_access_request(request_ids[name], revision, full_text=True)
        for name in ("revoked", "valid"):
            admin.create_token(name, "analyst")

        def count_positions():
            nodes = admin.get_status().nodes
            return len({(each.shard, each.applied_index) for node in nodes for each in node.replicas})

        wait_until(lambda: count_positions() == 2)
        cluster.kill(NODES[0])
        admin.revoke_token("revoked")
        for name in ("withdrawn", "declined"):
            approver.decline_access_request(request_ids[name])
        admin.create_backup(tmp_path / "backup")
        cluster.kill(*NODES[1:])
        cluster.restart(NODES[0])
        for name in NODES[1:]:
            replace_node(cluster, name, "--accept-data-loss")
        wait_until(lambda: admin.get_status().replicas_healthy)

        admin.restore_backup(tmp_path / "backup", **{option: [0, 1]})
        reopen_closed_site(cluster, "may have lost acknowledged writes", option == "keep_shards")
        assert {each.name: each.state for each in admin.list_tokens()} == {
            "revoked": "revoked",
            "valid": "valid",
        }
        if option == "discard_shards":
            requests = [requester.get_access_request(each) for each in request_ids.values()]
            assert {(each.state, each.content) for each in requests} == {("ended", None)}


def test_restore_into_a_rebuilt_consortium_applies_the_restrictions(tmp_path):
    topology = {"sites": 2, "shards": 1, "replicas": 1, "nodes_per_site": 1}
    with create_cluster(tmp_path / "former", **topology) as cluster:
        cluster.create_client(role="loader").put_document("report", "case file")
        admin = cluster.create_client(role="admin")
        admin.change_policy(block_sites=["site-01"], train=False, excluded_terms=["Lopez"])
        admin.create_backup(tmp_path / "backup")
    with create_cluster(tmp_path / "rebuilt", **topology) as cluster:
        admin = cluster.create_client(role="admin")
        admin.restore_backup(tmp_path / "backup")
        policy = admin.change_policy(reopen=True)
        assert (policy.blocked_sites, policy.train, policy.excluded_terms) == (["site-01"], False, ["Lopez"])


@pytest.mark.parametrize("earlier_change", ["none", "administrator", "earlier_release"])
def test_backup_restricts_every_policy(earlier_change):
    state = AccessState()
    if earlier_change == "administrator":
        state.apply_action(PolicyUpdate(PolicyChange(unblock_sites=["south"]), ["south"]))
    state.import_training("node-0", TrainingSettings(True, ("Adams",)), earlier_change != "earlier_release")
    state.close_site(DataLoss("documents were restored"), 1_000)
    state.restore_policy(BACKUP_COPY)
    assert state.policy.blocked_sites == {"south"}
    assert state.training == TrainingSettings(False, ("Adams", "Lopez"))
    assert state.policy.closed_reason
    policy = state.policy
    state.restore_policy(BACKUP_COPY)
    assert state.policy == policy
