"""Another node holds a copy of each audit file, so one lost disk loses no record."""

import hashlib
import json
import shutil
from collections import Counter
from functools import partial

import pytest

from tenbridge.audit import chain, copy_store
from tenbridge.audit.copy_store import CopyStore
from tenbridge.audit.copying import compute_ring_distance
from tenbridge.audit.retention import archive_files, enforce_retention, is_deleted_by_retention
from tenbridge.config import AuditConfig
from tenbridge.errors import UnavailableError
from tenbridge.protocol.admin_api import AuditQuery
from tenbridge.protocol.audit_copies import CopyPart, CopyRelease, RecoveredQuery
from tests.audit.support import read_indexes, write_blocks
from tests.process.support import create_cluster, get_data_directory, restore_cluster
from tests.support import wait_until
from tests.support.commands import run_command

SITE, GATEWAY = "site-00", "site-00-gateway-0"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with create_cluster(tmp_path_factory.mktemp("copies"), sites=2, shards=1) as cluster:
        yield cluster


def list_holders(cluster, name, path):
    """Return the nodes that have a complete copy of the audit file `path` of the process `name`."""
    content, copy_path = path.read_bytes(), f"audit/copies/{name}/{chain.read_file_id(path)}.copy"
    holders = []
    for node in cluster.list_names("node", cluster.get_process(name).site):
        try:
            if (get_data_directory(cluster, node) / copy_path).read_bytes() == content:
                holders.append(node)
        except FileNotFoundError:
            continue
    return holders


def list_audit_files(cluster, name):
    return chain.list_files(get_data_directory(cluster, name) / "audit")


def wait_for_copies(cluster, name):
    wait_until(
        lambda: all(len(list_holders(cluster, name, each)) == 1 for each in list_audit_files(cluster, name))
    )


def send_searches(gateway):
    return [gateway.search("cash")["request_id"] for _ in range(10)]


def count_records(cluster, site, kind, request_ids):
    output = run_command(
        "audit", "export", "--kind", kind, "--site", site, "--directory", cluster.directory
    ).stdout
    counts = Counter((each["request_id"], each["process"]) for each in map(json.loads, output.splitlines()))
    assert set(counts.values()) <= {1}
    return len({request_id for request_id, _ in counts}.intersection(request_ids))


def wait_for_export(cluster, site, kind, request_ids):
    """Return the `count_records` of the first export that does not announce a pending recovery."""

    def try_export():
        try:
            return [count_records(cluster, site, kind, request_ids)]
        except AssertionError as error:
            if "try again" not in str(error) and "cannot ask" not in str(error):
                raise

    return wait_until(try_export)[0]


@pytest.mark.parametrize(("name", "kind"), [(GATEWAY, "request"), ("site-01-node-0", "foreign_search")])
def test_records_survive_the_loss_of_their_disk(cluster, gateway, name, kind):
    site, request_ids = cluster.get_process(name).site, []
    for _ in range(2):
        wait_for_copies(cluster, name)
        request_ids.extend(send_searches(gateway))
        cluster.wipe(name)
        restore_cluster(cluster)
        assert wait_for_export(cluster, site, kind, request_ids) == len(request_ids)
    run_command("audit", "verify", cluster.directory)


def test_recovered_records_survive_the_loss_of_their_holder(cluster, gateway):
    wait_for_copies(cluster, GATEWAY)
    request_ids, file_id = send_searches(gateway), chain.read_file_id(list_audit_files(cluster, GATEWAY)[-1])
    cluster.wipe(GATEWAY)
    restore_cluster(cluster)
    (log,) = wait_until(
        lambda: list(cluster.directory.glob(f"data/*/audit/recovered/{GATEWAY}.{file_id}.*.lost/*.audit"))
    )
    copy_pattern = f"data/*/audit/copies/*/{file_id}+{GATEWAY}.copy"
    wait_until(
        lambda: [path.read_bytes() for path in cluster.directory.glob(copy_pattern)] == [log.read_bytes()]
    )
    cluster.wipe(log.parents[3].name)
    restore_cluster(cluster)
    assert wait_for_export(cluster, SITE, "request", request_ids) == len(request_ids)
    exported = run_command(
        "audit", "export", cluster.directory, "--request-id", request_ids[0], "--kind", "request"
    )
    assert GATEWAY in json.loads(exported.stdout)["process"]


def test_log_that_is_emptied_under_its_running_process_is_recovered(cluster, gateway):
    request_ids = send_searches(gateway)
    wait_for_copies(cluster, GATEWAY)
    directory = get_data_directory(cluster, GATEWAY) / "audit"
    directory.rename(directory.with_name("removed"))
    shutil.rmtree(directory.with_name("removed"))
    request_ids += send_searches(gateway)
    arguments = ("audit", "export", cluster.directory, "--kind", "request")
    wait_until(lambda: all(map(run_command(*arguments).stdout.count, request_ids)))


def test_only_retention_excuses_a_missing_file(tmp_path):
    for index in range(3):
        write_blocks(tmp_path / "log", [index])
    first_path, second_path, _ = chain.list_files(tmp_path / "log")
    first_path.with_suffix(chain.ARCHIVED_SUFFIX).touch()
    enforce_retention(tmp_path / "log", AuditConfig(retention_s=-1))
    second_path.unlink()
    assert is_deleted_by_retention(first_path) and not is_deleted_by_retention(second_path)


def test_disk_that_returns_to_an_earlier_state_loses_and_repeats_no_record(cluster, gateway, tmp_path):
    directory, request_ids = get_data_directory(cluster, GATEWAY) / "audit", send_searches(gateway)
    shutil.copytree(directory, tmp_path / "audit")
    request_ids += send_searches(gateway)
    wait_for_copies(cluster, GATEWAY)
    cluster.kill(GATEWAY)
    shutil.rmtree(directory)
    shutil.copytree(tmp_path / "audit", directory)
    restore_cluster(cluster)
    wait_until(lambda: count_records(cluster, SITE, "request", request_ids) == len(request_ids))


def test_copy_moves_from_a_failed_holder_and_ends_with_the_archive(cluster, gateway, tmp_path):
    wait_for_copies(cluster, GATEWAY)
    path = list_audit_files(cluster, GATEWAY)[-1]
    (holder,) = wait_until(lambda: list_holders(cluster, GATEWAY, path))
    cluster.pause(holder)
    send_searches(gateway)
    wait_until(lambda: set(list_holders(cluster, GATEWAY, path)) - {holder})
    cluster.resume(holder)
    copy_pattern = f"data/*/audit/copies/{GATEWAY}/{chain.read_file_id(path)}.copy"
    wait_until(lambda: len(list(cluster.directory.glob(copy_pattern))) == 1)

    recovered_logs = set(cluster.directory.glob("data/*/audit/recovered/*"))
    cluster.restart(GATEWAY)
    wait_until(lambda: archive_files(path.parent, tmp_path) or path.with_suffix(".archived").exists())
    wait_until(lambda: not list(cluster.directory.glob(copy_pattern)))
    wait_until(lambda: set(cluster.directory.glob("data/*/audit/recovered/*")) <= recovered_logs)


def test_records_of_a_silent_node_are_served_until_it_returns(cluster, gateway):
    name, auditor = "site-01-node-1", cluster.create_client("site-01", "auditor")
    wait_for_copies(cluster, name)
    cluster.kill(name)

    def has_records():
        page = auditor.query_audit(kind="start")
        records = page.records
        while page.cursor:
            records += (page := auditor.query_audit(kind="start", cursor=page.cursor)).records
        return name in {record.process for record in records}

    wait_until(has_records)
    assert name in auditor.query_audit().problems
    restore_cluster(cluster)
    wait_until(lambda: not list(cluster.directory.glob(f"data/*/audit/recovered/{name}.*")))


@pytest.fixture
def store(tmp_path):
    (tmp_path / "holder").mkdir()
    return CopyStore(tmp_path / "holder")


def copy_log(store, directory, block_count):
    write_blocks(directory, range(block_count))
    (path,) = chain.list_files(directory)
    store.extend_copy("owner", part := CopyPart(chain.read_file_id(path), 0, path.read_bytes()))
    return part, [block.end_offset for block in chain.read_blocks(path)]


def read_recovered_indexes(store):
    indexes, request = [], RecoveredQuery(AuditQuery(limit=1), frozenset())
    while True:
        reply = store.read_chunk(request)
        indexes += [record.fields["index"] for record in reply.chunk.records]
        if reply.chunk.next_block is None:
            return indexes
        request = RecoveredQuery(request.query, frozenset(), reply.next_log_name, reply.chunk.next_block)


@pytest.mark.parametrize(
    ("block_count", "extra_bytes", "is_damaged", "expected"),
    [(3, 0, False, []), (1, 0, False, [1, 2]), (2, 5, False, [2]), (3, 0, True, [0, 1, 2])],
)
def test_release_keeps_the_blocks_that_the_owner_lacks(
    store, tmp_path, block_count, extra_bytes, is_damaged, expected
):
    part, end_offsets = copy_log(store, tmp_path / "owner", 3)
    kept_bytes = end_offsets[block_count - 1] + extra_bytes
    kept_content = bytes(kept_bytes) if is_damaged else part.content[:kept_bytes]
    store.release_copy("owner", CopyRelease(part.file_id, kept_bytes, hashlib.sha256(kept_content).digest()))
    assert store.list_copies("owner") == ({}, [])
    assert read_recovered_indexes(store) == expected


def test_recovered_logs_are_paged_and_deleted_only_after_they_are_archived(store, tmp_path):
    for name in "ab":
        part, _ = copy_log(store, tmp_path / name, 2)
        store.release_copy("owner", CopyRelease(part.file_id, 0, hashlib.sha256().digest()))
    assert read_recovered_indexes(store) == [0, 1, 0, 1]
    config = AuditConfig(retention_s=-1)
    assert enforce_retention(tmp_path / "holder", config)
    first_log, _ = chain.list_recovered_logs(tmp_path / "holder")
    assert archive_files(first_log, tmp_path / "archive") == 1
    assert enforce_retention(tmp_path / "holder", config)
    assert read_recovered_indexes(store) == read_indexes(tmp_path / "archive") == [0, 1]


def test_copy_takes_no_block_after_a_gap_and_none_on_a_full_disk(store, tmp_path, monkeypatch):
    part, (size,) = copy_log(store, tmp_path / "owner", 1)
    assert store.extend_copy("owner", CopyPart(part.file_id, size + 1, b"block")) == size
    monkeypatch.setattr(copy_store, "MIN_FREE_BYTES", 1 << 62)
    with pytest.raises(UnavailableError, match="free"):
        store.extend_copy("owner", CopyPart(part.file_id, size, b"block"))


@pytest.mark.parametrize("node_count", [2, 3, 9])
def test_each_node_is_the_preferred_holder_of_one_other_node(node_count):
    names = {f"{SITE}-node-{index}" for index in range(node_count)}
    assert {min(names - {name}, key=partial(compute_ring_distance, name)) for name in names} == names


def test_only_contiguous_parts_of_one_file_are_merged():
    parts = [("a", 0, b"xy"), ("a", 2, b"z"), ("a", 4, b"u"), ("b", 5, b"v"), ("b", 6, b"w"), ("b", 6, b"w")]
    expected = [("a", 0, b"xyz"), ("a", 4, b"u"), ("b", 5, b"vw"), ("b", 6, b"w")]
    assert copy_store.merge_parts([CopyPart(*each) for each in parts]) == [
        CopyPart(*each) for each in expected
    ]


@pytest.mark.parametrize("is_restarted", [True, False])
def test_copy_with_a_hole_is_cut_at_the_start_and_never_becomes_a_log(store, tmp_path, is_restarted):
    write_blocks(tmp_path / "owner", range(3))
    (path,) = chain.list_files(tmp_path / "owner")
    file_id, content = chain.read_file_id(path), path.read_bytes()
    first_end, second_end, _ = (block.end_offset for block in chain.read_blocks(path))
    store.extend_copy("owner", CopyPart(file_id, 0, content[:first_end]))
    store.stream_block(
        "owner", CopyPart(file_id, first_end, bytes(second_end - first_end) + content[second_end:])
    )
    if is_restarted:
        store.truncate_unsynced_ends()
        assert store.list_copies("owner") == ({file_id: first_end}, [])
    else:
        store.release_copy("owner", CopyRelease(file_id, len(content), hashlib.sha256(content).digest()))
    assert chain.list_recovered_logs(tmp_path / "holder") == []


def test_silent_owner_is_named_if_its_copies_lack_archived_files(store, tmp_path):
    for index in range(2):
        write_blocks(tmp_path / "log", [index])
    parts = [
        CopyPart(chain.read_file_id(path), 0, path.read_bytes())
        for path in chain.list_files(tmp_path / "log")
    ]
    for owner, copied_parts in {"complete": parts, "archived": parts[1:]}.items():
        for part in copied_parts:
            store.extend_copy(owner, part)
        store.expose_copies(owner)
    assert store.list_incomplete_owners() == ["archived"]
