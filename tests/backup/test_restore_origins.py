"""A restore orders two backups by the origin of each document, also if a loss lies between them."""

import pytest
from msgspec.structs import replace

from tenbridge.protocol.backup import BackupPosition, encode_frame, read_frames
from tenbridge.protocol.data_loss import EntryId
from tenbridge.protocol.generations import get_first_term
from tenbridge.storage.commands import StartTermCommand, encode_command
from tenbridge.storage.origins import (
    BackupOrigin,
    get_backup_origin,
    is_superseded,
    is_unordered,
    write_backup_history,
)
from tenbridge.storage.shard_state import ShardState
from tests.backup.support import wait_for_saved_position
from tests.backup.test_generations import copy_disk, install_disk, reopen_closed_site
from tests.backup.test_newer_backup import NODE, create_clients, empty_nodes, read_state
from tests.backup.test_repeated_writes import send_request
from tests.backup.test_restore_order import restore_from_nothing
from tests.support.documents import read_texts


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(settings={"encoder_buckets": 4096}, sites=1, shards=2, replicas=1, nodes_per_site=1)


@pytest.mark.parametrize("loss", ["stale_disk", "older_backup", "installed_backup"])
def test_backup_of_a_stale_shard_merges_with_an_earlier_backup(cluster, tmp_path, loss):
    admin, loader = create_clients(cluster)
    expected_state = {
        "unchanged": ("first", False),
        "lost-edit": ("second", True),
        "lost-recreation": ("second", False),
        "later-edit": ("third", False),
        "later-recreation": ("third", False),
    }
    ids = [*expected_state, "lost-delete", "later-delete"]
    loader.put_documents({"id": each, "text": "first"} for each in ids)
    admin.create_backup(tmp_path / "oldest")
    stale_disk = copy_disk(cluster, NODE)
    cluster.start()
    loader.delete_documents(["lost-delete", "lost-recreation", "later-recreation"])
    loader.put_document("lost-edit", "second", private=True)
    loader.put_documents(
        {"id": each, "text": "second"} for each in ("lost-recreation", "later-edit", "later-delete")
    )
    admin.create_backup(tmp_path / "earlier")
    wait_for_saved_position(cluster)
    if loss == "stale_disk":
        install_disk(cluster, NODE, stale_disk)
        cluster.restart(NODE)
        reopen_closed_site(cluster, "shard 1 may have lost")
    elif loss == "older_backup":
        empty_nodes(cluster, NODE)
        admin.restore_backup(tmp_path / "oldest")
        reopen_closed_site(cluster, "restored from a backup")
    else:
        restore_from_nothing(cluster, tmp_path / "oldest")
    loader.delete_documents(["later-delete", "later-recreation"])
    loader.put_documents({"id": each, "text": "third"} for each in ("later-edit", "later-recreation"))
    admin.create_backup(tmp_path / "stale")

    for names in (["stale", "earlier"], ["earlier", "stale"]):
        wait_for_saved_position(cluster)
        empty_nodes(cluster, NODE)
        responses = [admin.restore_backup(tmp_path / name) for name in names]
        assert read_state(loader, ids) == expected_state
        assert responses[names.index("earlier")].unordered_count == 0
        assert [admin.restore_backup(tmp_path / name).restored_count for name in (*names, "oldest")] == [
            0,
            0,
            0,
        ]
        assert read_state(loader, ids) == expected_state


def test_writes_to_a_rebuilt_site_count_for_its_restore(cluster, tmp_path):
    admin, loader = create_clients(cluster)
    ids = ["edited", "shared", "recreated", "in-case", "excepted"]
    loader.put_documents({"id": each, "text": "first", "private": True} for each in ids[:3])
    loader.put_documents({"id": each, "text": "first", "metadata": {"case_id": "case"}} for each in ids[3:])
    admin.create_backup(tmp_path / "backup")
    cluster.wipe(*cluster.list_names())
    cluster.start()
    admin, loader = create_clients(cluster)
    assert admin.get_policy().closed_reason is None
    loader.put_document("shared", "second", private=False)
    loader.delete_document("recreated")
    loader.put_documents({"id": each, "text": "third"} for each in ids[:3])
    loader.delete_cases(["case"], except_ids=["excepted"])
    admin.restore_backup(tmp_path / "backup")
    assert read_state(loader, ids) == {
        "edited": ("third", True),
        "shared": ("third", False),
        "recreated": ("third", False),
        "excepted": ("first", False),
    }


def rebuild_site(cluster):
    cluster.wipe(*cluster.list_names())
    cluster.start()
    return create_clients(cluster)


def roll_back_node(cluster, stale_disk):
    wait_for_saved_position(cluster)
    install_disk(cluster, NODE, stale_disk)
    cluster.restart(NODE)
    reopen_closed_site(cluster, "may have lost")


def test_case_deletion_with_a_restored_key_is_refused_while_its_document_exists(cluster, tmp_path):
    (admin, loader), secret = create_clients(cluster), cluster.state.get_site("site-00").tokens["loader"]
    request = (cluster, "POST", "/v1/deletions", secret, {"case_ids": ["A"]})
    loader.put_document("report", "first", {"case_id": "A"})
    assert send_request(*request) == 200
    admin.create_backup(tmp_path / "backup")
    empty_nodes(cluster, NODE)
    admin.restore_backup(tmp_path / "backup")
    assert send_request(*request) == 200
    loader.put_document("report", "second", {"case_id": "A"})
    assert send_request(*request) == 409
    assert read_state(loader, ["report"]) == {"report": ("second", False)}


def test_backup_keeps_the_result_of_a_case_deletion_that_preceded_a_restore(cluster, tmp_path):
    admin, loader = create_clients(cluster)
    loader.put_document("moved", "first", {"case_id": "A"})
    admin.create_backup(tmp_path / "oldest")
    loader.put_document("moved", "second", {"case_id": "B"})
    loader.put_document("deleted", "second", {"case_id": "A"})
    admin.create_backup(tmp_path / "older")
    empty_nodes(cluster, NODE)
    admin.restore_backup(tmp_path / "oldest")
    loader.delete_cases(["A"])
    admin.restore_backup(tmp_path / "older")
    reopen_closed_site(cluster, "restored from a backup")
    admin.create_backup(tmp_path / "newer")
    wait_for_saved_position(cluster)
    empty_nodes(cluster, NODE)
    admin.restore_backup(tmp_path / "older")
    for name in ("newer", "older", "oldest", "newer"):
        admin.restore_backup(tmp_path / name)
        assert read_state(loader, ["moved", "deleted"]) == {"moved": ("second", False)}


def test_newest_backup_of_a_chain_supersedes_the_oldest(cluster, tmp_path):
    admin, loader = create_clients(cluster)
    ids, expected_state = ["case-1", "case-2", "moved", "deleted", "edited"], {"edited": ("second", True)}
    loader.put_documents({"id": each, "text": "first", "metadata": {"case_id": each}} for each in ids)
    admin.create_backup(tmp_path / "0")
    loader.delete_document("deleted")
    loader.put_document("edited", "second", private=True)
    admin.create_backup(tmp_path / "1")
    admin, loader = rebuild_site(cluster)
    loader.put_document("moved", "second", {"case_id": "case-2"})
    for restored_name, created_name in ("12", "23"):
        loader.delete_cases([f"case-{restored_name}"])
        admin.restore_backup(tmp_path / restored_name)
        reopen_closed_site(cluster, "restored from a backup")
        admin.create_backup(tmp_path / created_name)
        admin, loader = rebuild_site(cluster)
    admin.restore_backup(tmp_path / "0")
    for name in "3012":
        unordered_count = admin.restore_backup(tmp_path / name).unordered_count
        assert (read_state(loader, ids), unordered_count) == (expected_state, 0)


def test_case_deletion_before_a_restore_applies_without_the_intermediate_backup(cluster, tmp_path):
    admin, loader = create_clients(cluster)
    loader.put_document("report", "text", {"case_id": "A"})
    admin.create_backup(tmp_path / "first")
    admin, loader = rebuild_site(cluster)
    loader.delete_cases(["A"])
    for restored_name, created_name in (("first", "second"), ("second", "third")):
        admin.restore_backup(tmp_path / restored_name)
        assert read_texts(loader, "report") == [None]
        admin.create_backup(tmp_path / created_name)
        admin, loader = rebuild_site(cluster)
    for name in ("first", "third"):
        admin.restore_backup(tmp_path / name)
    assert read_texts(loader, "report") == [None]


@pytest.mark.parametrize("is_rebuilt", [False, True])
def test_repeated_restore_keeps_a_new_document_shared(cluster, tmp_path, is_rebuilt):
    admin, loader = create_clients(cluster)
    loader.put_document("report", "first", {"case_id": "A"})
    stale_disk = copy_disk(cluster, NODE)
    cluster.start()
    loader.put_document("report", "second", {"case_id": "A"}, private=True)
    admin.create_backup(tmp_path / "backup")
    if is_rebuilt:
        admin, loader = rebuild_site(cluster)
    else:
        roll_back_node(cluster, stale_disk)
    loader.delete_cases(["A"])
    admin.restore_backup(tmp_path / "backup")
    loader.put_document("report", "third", {"case_id": "B"})
    admin.restore_backup(tmp_path / "backup")
    assert read_state(loader, ["report"]) == {"report": ("third", False)}


def test_writes_between_two_restores_of_a_rebuilt_site_count_for_the_second(cluster, tmp_path):
    admin, loader = create_clients(cluster)
    loader.put_document("report", "first")
    loader.put_document("moved", "first", {"case_id": "A"})
    admin.create_backup(tmp_path / "older")
    loader.put_document("report", "second", private=True)
    loader.put_document("moved", "second", {"case_id": "B"})
    admin.create_backup(tmp_path / "newer")
    admin, loader = rebuild_site(cluster)
    admin.restore_backup(tmp_path / "older")
    loader.put_document("report", "third")
    loader.delete_cases(["A"])
    admin.restore_backup(tmp_path / "newer")
    assert read_state(loader, ["report", "moved"]) == {"report": ("third", True), "moved": ("second", False)}


def test_stale_state_of_a_later_backup_is_replaced_or_reported(tmp_path):
    state = ShardState(tmp_path, is_replicated=False)
    state.apply_entry(1, get_first_term(5), b"")
    origin, backup = BackupOrigin(3, 50, 6), BackupPosition(0, 100, 5)
    assert is_superseded(state.store, origin, backup) or is_unordered(state.store, origin, backup)


def read_order(tmp_path, origin, backup):
    """Term 1 is of an earlier release, term 2 follows the upgrade, and generation 90 follows a loss."""
    state = ShardState(tmp_path, is_replicated=False)
    state.apply_entry(1, 1, b"")
    if isinstance(origin, BackupPosition):
        write_backup_history(state.store, origin)
        origin = get_backup_origin(origin)
    for term in (2, get_first_term(90)):
        state.apply_entry(state.applied_index + 1, term, encode_command(StartTermCommand(term)))
    if is_superseded(state.store, origin, backup):
        return "older"
    return "unknown" if is_unordered(state.store, origin, backup) else "current"


@pytest.mark.parametrize(("term", "expected_order"), [(0, "unknown"), (1, "unknown"), (2, "current")])
def test_only_a_write_since_the_upgrade_is_newer_than_an_earlier_release(tmp_path, term, expected_order):
    assert read_order(tmp_path, term, BackupPosition(0, 100, 5)) == expected_order


FIRST_TERM, LATER_TERM = get_first_term(10), get_first_term(50)
EARLIER = BackupPosition(10, 100, 2_000, [EntryId(FIRST_TERM, 100, 7)], FIRST_TERM)


def create_restored_backup(generation, source_index):
    sources = ((generation - 1, 5, 3_000), (10, source_index, 20 * source_index))
    return BackupPosition(generation, 5, 6_000, [], FIRST_TERM, sources)


def create_later_backup(first_entry, write_term):
    return BackupPosition(50, 300, 6_000, [EntryId(*first_entry), EntryId(LATER_TERM, 300, 8)], write_term)


@pytest.mark.parametrize(
    ("origin", "backup", "expected_order"),
    [
        (create_later_backup((FIRST_TERM, 40, 7), FIRST_TERM), EARLIER, "older"),
        (create_later_backup((FIRST_TERM, 40, 7), None), EARLIER, "unknown"),
        (create_later_backup((FIRST_TERM, 40, 7), LATER_TERM), EARLIER, "current"),
        (create_later_backup((FIRST_TERM, 40, 99), FIRST_TERM), EARLIER, "unknown"),
        (create_later_backup((FIRST_TERM, 150, 7), FIRST_TERM), EARLIER, "current"),
        (EARLIER, create_later_backup((FIRST_TERM, 150, 7), FIRST_TERM), "older"),
        (EARLIER, create_later_backup((FIRST_TERM, 40, 7), FIRST_TERM), "unknown"),
        (EARLIER, create_later_backup((FIRST_TERM, 40, 7), LATER_TERM), "older"),
        (replace(EARLIER, time_ms=7_000), create_later_backup((FIRST_TERM, 40, 7), LATER_TERM), "unknown"),
        (create_restored_backup(20, 50), create_restored_backup(30, 100), "older"),
        (create_restored_backup(30, 50), create_restored_backup(20, 100), "older"),
        (create_restored_backup(20, 100), create_restored_backup(30, 50), "unknown"),
        (
            replace(create_restored_backup(20, 50), is_case_deletion=True),
            create_restored_backup(30, 100),
            "unknown",
        ),
    ],
)
def test_order_of_two_generations_depends_on_the_write(tmp_path, origin, backup, expected_order):
    assert read_order(tmp_path, origin, backup) == expected_order


def test_case_deletion_removes_a_document_that_the_backup_moves_into_the_case(cluster, tmp_path):
    admin, loader = create_clients(cluster)
    for name, case_id in (("older", "A"), ("newer", "B")):
        loader.put_document("report", name, {"case_id": case_id})
        admin.create_backup(tmp_path / name)
        empty_nodes(cluster, NODE)
        admin.restore_backup(tmp_path / "older")
        reopen_closed_site(cluster, "restored from a backup")
    loader.delete_cases(["B"])
    admin.restore_backup(tmp_path / "newer")
    assert read_texts(loader, "report") == [None]


@pytest.mark.xfail(reason="only documents are counted", raises=AssertionError, strict=True)
def test_delete_of_unknown_order_is_counted(cluster, tmp_path):
    (admin, loader), path = create_clients(cluster), tmp_path / "backup"
    ids = list("abcdefgh")
    loader.put_documents({"id": each, "text": "text"} for each in ids)
    stale_disk = copy_disk(cluster, NODE)
    cluster.start()
    loader.delete_documents(ids)
    admin.create_backup(path)
    # The cursors of an earlier release name no history.
    with path.open("rb") as file:
        pages = [replace(page, next_cursor=page.next_cursor and "earlier") for page, _ in read_frames(file)]
    path.write_bytes(b"".join(map(encode_frame, pages)))
    roll_back_node(cluster, stale_disk)
    assert admin.restore_backup(path).unordered_count == len(read_state(loader, ids))
