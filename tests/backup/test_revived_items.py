"""A site stays closed while a loss has undone a delete, a private flag or a withdrawal."""

import asyncio
import sqlite3
from contextlib import closing, suppress
from unittest.mock import AsyncMock, Mock

import pytest

from tenbridge.client import Client
from tenbridge.errors import AuthenticationError, ConflictError
from tenbridge.gateway.removal_file import RemovalFile
from tenbridge.gateway.routes.administration import AdminRoutes
from tenbridge.protocol.admin_api import PolicyChange
from tenbridge.protocol.administration import PolicyUpdate
from tenbridge.protocol.data_loss import DataLoss
from tenbridge.storage.access_state import AccessState
from tests.backup.test_generations import GATEWAY, copy_disk
from tests.backup.test_running_restore import (
    NODE,
    SETTINGS,
    SINGLE_NODE,
    create_clients,
    empty_nodes,
    put_all,
    read_state,
    roll_back_node,
)
from tests.process.support import create_cluster, get_data_directory
from tests.support import wait_until
from tests.support.commands import run_command


@pytest.fixture
def cluster(tmp_path):
    with create_cluster(tmp_path / "cluster", shards=2, **SINGLE_NODE) as cluster:
        yield cluster


def restore_from_nothing(cluster, path):
    cluster.wipe(NODE)
    run_command("cluster", "restore", path, "--directory", cluster.directory)
    cluster.wait_until_healthy("site-00")


def list_revived_items(admin):
    with pytest.raises(ConflictError, match="--accept-revived") as refusal:
        admin.change_policy(reopen=True)
    assert admin.get_policy().closed_reason
    items = refusal.value.fields["revived"]
    assert refusal.value.fields["revived_count"] == len(items)
    return {each["id"]: each["kind"] for each in items}


def count_saved_removals(cluster, name=GATEWAY):
    for path in get_data_directory(cluster, name).glob("removals-*.sqlite"):
        with (
            suppress(sqlite3.DatabaseError),
            closing(sqlite3.connect(f"file:{path}?mode=ro", uri=True)) as connection,
        ):
            return connection.execute("SELECT count(*) FROM removals").fetchone()[0]
    return 0


@pytest.mark.parametrize("loss", ["from_nothing", "import", "discard", "rollback"])
def test_site_reopens_only_after_the_lost_removals_are_repeated(cluster, tmp_path, loss):
    (admin, loader), path = create_clients(cluster), tmp_path / "backup"
    put_all(loader, ["deleted", "hidden", "replaced", "recreated", "shared-again", "kept"], "old")
    put_all(loader, ["member"], "old", metadata={"case_id": "A"})
    loader.put_documents([{"id": "shortened", "chunks": ["old", "old"]}])
    # The backup holds these removals, and the puts that followed them.
    loader.delete_document("recreated")
    put_all(loader, ["shared-again"], "old", private=True)
    put_all(loader, ["recreated", "shared-again"], "old", private=False)
    admin.create_backup(path)
    stale_disk = copy_disk(cluster, NODE) if loss == "rollback" else None
    cluster.start()

    def repeat_writes():
        loader.put_document("shortened", "new")
        loader.delete_documents(["replaced", "absent"])
        put_all(loader, ["replaced", "later"], "new")
        loader.delete_document("later")
        loader.delete_cases(["A"])
        loader.put_document("hidden", "old", private=True)
        loader.delete_document("deleted")

    repeat_writes()
    ids = ["deleted", "hidden", "replaced", "recreated", "shared-again", "member", "shortened#chunk=2"]
    expected_state = read_state(loader, ids)
    if loss == "from_nothing":
        restore_from_nothing(cluster, path)
    elif loss == "rollback":
        roll_back_node(cluster, stale_disk)
        admin.accept_data_loss()
    else:
        if loss == "discard":
            admin.create_backup(tmp_path / "newer")
        empty_nodes(cluster, NODE)
        if loss == "discard":
            admin.restore_backup(tmp_path / "newer")
            loader.delete_document("kept")
        admin.restore_backup(path, discard_shards=[0, 1])
    deleted_ids = ["deleted", "replaced", "member", *(["kept"] if loss == "discard" else [])]
    assert list_revived_items(admin) == dict.fromkeys(deleted_ids, "deleted") | {
        "hidden": "private",
        "shortened": "shortened",
    }
    repeat_writes()
    loader.put_document("kept", "new")
    admin.change_policy(reopen=True)
    assert read_state(loader, ids) == expected_state


def test_removal_is_in_the_gateways_file_before_its_acknowledgement(cluster):
    loader = cluster.create_client(role="loader")
    for index in range(5):
        loader.put_documents([{"id": "shortened", "chunks": ["first", "second"]}])
        loader.put_document("shortened", "first")
        assert count_saved_removals(cluster) == 2 * index + 1
        loader.delete_document("shortened")
        assert count_saved_removals(cluster) == 2 * index + 2


def test_every_transaction_of_the_gateways_file_is_synced(tmp_path):
    async def read_sync_mode():
        return await RemovalFile(tmp_path / "removals", Mock())._query("PRAGMA synchronous")

    full_mode = 2
    assert asyncio.run(read_sync_mode()) == [(full_mode,)]


def test_conditional_put_settles_no_lost_chunk_removal_or_private_flag(cluster, tmp_path):
    admin, loader = create_clients(cluster)
    lines = [{"id": "report", "chunks": ["summary", "informant"]}, {"id": "memo", "text": "informant"}]
    loader.put_documents(lines)
    admin.create_backup(tmp_path / "backup")
    loader.put_document("report", "summary")
    loader.put_document("memo", "informant", private=True)
    restore_from_nothing(cluster, tmp_path / "backup")
    for line in lines * 2:
        loader.put_documents(
            [line | {"private": False, "if_revision": loader.get_document(line["id"]).revision}]
        )
    assert list_revived_items(admin) == {"report": "shortened", "memo": "private"}
    loader.put_documents(line | {"private": False} for line in lines)
    admin.change_policy(reopen=True)


def test_discard_reports_the_removals_of_documents_that_the_shard_had_lost(cluster, tmp_path):
    admin, loader = create_clients(cluster)
    put_all(loader, ["hidden", "kept"], "old")
    put_all(loader, ["member", "excepted"], "old", metadata={"case_id": 7})
    admin.create_backup(tmp_path / "backup")
    empty_nodes(cluster, NODE)
    admin.accept_data_loss()

    def remove_documents():
        loader.put_document("hidden", "old", private=True)
        loader.delete_cases(["7"], ["excepted"])

    remove_documents()
    admin.restore_backup(tmp_path / "backup", discard_shards=[0, 1])
    assert list_revived_items(admin) == {"hidden": "private", "member": "deleted"}
    remove_documents()
    admin.change_policy(reopen=True)


@pytest.mark.parametrize("kind", ["private", "deleted"])
def test_only_a_chosen_flag_or_a_delete_settles_a_lost_private_flag(cluster, tmp_path, kind):
    (admin, loader), ids = create_clients(cluster), ["inherited", "chosen", "recreated"]
    put_all(loader, ids, "old")
    admin.create_backup(tmp_path / "backup")
    if kind == "private":
        put_all(loader, ids, "old", private=True)
    else:
        admin.change_policy(default_private=True)
        loader.delete_documents(ids)
    restore_from_nothing(cluster, tmp_path / "backup")
    loader.put_document("chosen", "old", private=False)
    loader.delete_document("recreated")
    put_all(loader, ids, "new")
    assert list_revived_items(admin) == {"inherited": kind}


def test_backup_of_younger_hosts_holds_no_removal_of_the_rebuilt_site(cluster, start_cluster, tmp_path):
    former_admin, former_loader = create_clients(start_cluster(settings=SETTINGS, shards=2, **SINGLE_NODE))
    former_loader.put_document("deleted", "text")
    former_admin.create_backup(tmp_path / "backup")
    admin, loader = create_clients(cluster)
    admin.restore_backup(tmp_path / "backup")
    admin.change_policy(reopen=True)
    loader.delete_document("deleted")
    empty_nodes(cluster, NODE)
    admin.restore_backup(tmp_path / "backup")
    assert list_revived_items(admin) == {"deleted": "deleted"}


def test_accepted_items_are_served_and_not_reported_again(cluster, tmp_path):
    admin, loader = create_clients(cluster)
    loader.put_document("mistake", "text")
    admin.create_backup(tmp_path / "backup")
    loader.delete_document("mistake")
    wait_until(lambda: count_saved_removals(cluster))
    cluster.kill(GATEWAY, NODE)
    cluster.restart(GATEWAY)
    restore_from_nothing(cluster, tmp_path / "backup")
    reopening = ("policy", "reopen", "--directory", cluster.directory)
    assert "kind=deleted id='mistake'" in run_command(*reopening, expected_exit_code=1).stderr
    run_command(*reopening, "--accept-revived")
    assert cluster.create_client().get_document("mistake").text == "text"
    restore_from_nothing(cluster, tmp_path / "backup")
    run_command(*reopening)


def test_gateway_replaces_a_damaged_copy_and_learns_the_removals_of_another(start_cluster, tmp_path):
    cluster = start_cluster(settings=SETTINGS, shards=1, gateways_per_site=2, **SINGLE_NODE)
    (admin, loader), other_gateway = create_clients(cluster), "site-00-gateway-1"
    loader.put_document("deleted", "text")
    admin.create_backup(tmp_path / "backup")
    cluster.kill(other_gateway)
    loader.delete_document("deleted")
    directory = get_data_directory(cluster, other_gateway)
    for path in directory.glob("removals-*"):
        path.unlink()
    (directory / "removals-1.sqlite").write_bytes(b"damaged" * 1_000)
    cluster.restart(other_gateway)
    wait_until(lambda: "replacing the corrupt file" in cluster.read_log(other_gateway))
    wait_until(lambda: count_saved_removals(cluster, other_gateway))
    cluster.kill(GATEWAY)
    restore_from_nothing(cluster, tmp_path / "backup")
    assert list_revived_items(admin) == {"deleted": "deleted"}


def test_emptied_gateway_does_not_reopen_against_the_copy_of_another(start_cluster, tmp_path):
    cluster = start_cluster(settings=SETTINGS, shards=1, gateways_per_site=2, **SINGLE_NODE)
    (admin, loader), other_gateway = create_clients(cluster), "site-00-gateway-1"
    loader.put_document("deleted", "text")
    admin.create_backup(tmp_path / "backup")
    loader.delete_document("deleted")
    wait_until(lambda: count_saved_removals(cluster))
    cluster.wipe(other_gateway)
    restore_from_nothing(cluster, tmp_path / "backup")
    cluster.restart(other_gateway)
    access = cluster.state.get_site("site-00")
    with Client(access.gateway_urls[1], access.tokens["admin"], cluster.state.ca_file) as other_admin:
        assert list_revived_items(other_admin) == {"deleted": "deleted"}
        other_admin.change_policy(reopen=True, accept_revived=True)
    assert count_saved_removals(cluster) == 0


def test_restore_keeps_later_withdrawals_revocations_and_restrictions(start_cluster, tmp_path):
    cluster = start_cluster(settings=SETTINGS, shards=1, **SINGLE_NODE | {"sites": 2})
    (admin, loader), approver = create_clients(cluster), cluster.create_client(role="approver")
    loader.put_document("report", "text", {"desk": "fraud"})
    request_id = cluster.create_client("site-01").request_access("site-00", "report", "reason").request_id
    approver.approve_access_request(
        request_id, approver.review_access_request(request_id).document.revision, full_text=True
    )
    secret = admin.create_token("leaver", "loader").secret
    admin.create_backup(tmp_path / "backup")
    admin.change_policy(default_private=True, share_filters={"*": {"desk": "fraud"}})
    admin.revoke_token("leaver")
    approver.decline_access_request(request_id)
    restore_from_nothing(cluster, tmp_path / "backup")

    assert list_revived_items(admin) == {request_id: "withdrawn"}
    approver.decline_access_request(request_id)
    policy = admin.change_policy(reopen=True)
    assert (policy.default_private, policy.share_filters) == (True, {"*": {"desk": "fraud"}})
    with (
        Client(cluster.state.get_site("site-00").gateway_urls, secret, cluster.state.ca_file) as client,
        pytest.raises(AuthenticationError, match="revoked"),
    ):
        client.read_documents(["report"])


def test_refused_reopening_accepts_no_revived_item(cluster, tmp_path):
    (admin, loader), path = create_clients(cluster), tmp_path / "backup"
    put_all(loader, ["deleted"], "old")
    admin.create_backup(path)
    loader.delete_document("deleted")
    restore_from_nothing(cluster, path)
    with pytest.raises(ConflictError):
        admin.change_policy(reopen=True, accept_revived=True, if_closure_id=1)
    assert list_revived_items(admin) == {"deleted": "deleted"}


def test_put_for_an_existing_record_does_not_adopt_a_revived_one(cluster, tmp_path):
    (admin, loader), path = create_clients(cluster), tmp_path / "backup"
    put_all(loader, ["deleted"], "old")
    admin.create_backup(path)
    loader.delete_document("deleted")
    restore_from_nothing(cluster, path)
    for condition in ("if_revision", "if_exists"):
        value = condition == "if_exists" or loader.get_document("deleted").revision
        assert not loader.put_documents([{"id": "deleted", "text": condition, condition: value}]).errors
        assert list_revived_items(admin) == {"deleted": "deleted"}
    loader.put_document("deleted", "saved again")
    loader.put_documents([{"id": "deleted", "text": "updated", "if_exists": True}])
    admin.change_policy(reopen=True)


@pytest.mark.parametrize("is_closed", [False, True])
def test_reopening_does_not_apply_to_a_loss_that_follows_its_check(is_closed):
    state = AccessState()
    if is_closed:
        state.close_site(DataLoss("a loss", "first"), 1)
    routes = AsyncMock(**{"_read_policy.return_value": state.policy})
    change = asyncio.run(AdminRoutes._check_reopening(routes, PolicyChange(reopen=True)))
    state.close_site(DataLoss("a loss", "second"), 2)
    assert state.apply_action(PolicyUpdate(change, [])).refusal and state.policy.closed_reason
