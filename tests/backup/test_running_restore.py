"""`backup restore` imports only into empty shards, and no client write precedes it."""

import ssl
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import httpx
import msgspec
import pytest
from msgspec.structs import replace

from tenbridge.errors import ConflictError, InvalidRequestError
from tenbridge.node.documents.restore import ROWS_PER_DISCARD_ENTRY
from tenbridge.protocol.backup import ShardEntries, encode_frame, read_frames
from tenbridge.protocol.documents import compute_shard, decode_document
from tests.backup.support import wait_for_saved_position
from tests.backup.test_generations import GATEWAY, NODES, copy_disk, install_disk
from tests.erasure.test_erasure import create_canary, find_files
from tests.formats import content
from tests.formats.support import extract_archive
from tests.process.support import Gateway, create_cluster
from tests.support import wait_until
from tests.support.commands import run_command, run_json_command
from tests.support.documents import read_texts

NODE = NODES[0]
SETTINGS = {"encoder_buckets": 4096}
SINGLE_NODE = {"sites": 1, "replicas": 1, "nodes_per_site": 1}
IDS = [f"case-{index}" for index in range(40)]


@pytest.fixture
def cluster(tmp_path):
    with create_cluster(tmp_path / "cluster", shards=1, **SINGLE_NODE) as cluster:
        yield cluster


def create_clients(cluster):
    return [cluster.create_client(role=role, read_retry_timeout_s=120) for role in ("admin", "loader")]


def put_all(loader, ids, text, **fields):
    assert not loader.put_documents({"id": each, "text": text, **fields} for each in ids).errors


def read_state(loader, ids):
    return {each.id: (each.text, each.private) for each in loader.read_documents(ids)}


def wait_for_closure(cluster):
    admin = cluster.create_client(role="admin", read_retry_timeout_s=120)
    wait_until(lambda: admin.get_policy().closed_reason)
    cluster.wait_until_healthy()


def empty_nodes(cluster, *names):
    cluster.wipe(*names)
    cluster.restart(*names)
    wait_for_closure(cluster)


def roll_back_node(cluster, stale_disk):
    wait_for_saved_position(cluster)
    install_disk(cluster, NODE, stale_disk)
    cluster.restart(NODE)
    wait_for_closure(cluster)


def list_frames(path):
    with path.open("rb") as file:
        return [frame for _, frame in read_frames(file)]


def post_frames(cluster, frames):
    """Return the status of each frame, up to the first refusal."""
    site, statuses = cluster.state.get_site("site-00"), []
    context = ssl.create_default_context(cafile=cluster.state.ca_file)
    headers = {"Authorization": f"Bearer {site.tokens['admin']}"}
    with httpx.Client(verify=context, trust_env=False, timeout=60, headers=headers) as client:
        for frame in frames:
            statuses.append(client.post(f"{site.gateway_urls[0]}/v1/restore", content=frame).status_code)
            if statuses[-1] != 200:
                break
    return statuses


def rewrite_pages(path, change_page):
    with path.open("rb") as file:
        pages = [change_page(page) for page, _ in read_frames(file)]
    path.write_bytes(b"".join(map(encode_frame, pages)))


def test_lost_shard_refuses_writes_until_its_restore_and_an_intact_one_is_skipped(start_cluster, tmp_path):
    cluster = start_cluster(settings=SETTINGS, sites=1, shards=2, replicas=1, nodes_per_site=2)
    (admin, loader), gateway = create_clients(cluster), Gateway(cluster)
    intact_ids, lost_ids = ([each for each in IDS if compute_shard(each, 2) == shard] for shard in (0, 1))
    send_write = partial(gateway.send, role="loader", key="key")
    retried_put = partial(send_write, "PUT", f"/v1/documents/{lost_ids[0]}", body={"text": "first"})
    assert retried_put().status_code == 200
    put_all(loader, IDS, "backed up", private=True, metadata={"case_id": "A"})
    loader.delete_document(lost_ids[0])
    loader.put_training_pairs({"query": "q", "document_id": each} for each in lost_ids[1:4])
    admin.create_backup(tmp_path / "backup")
    loader.delete_document(intact_ids[0])
    (lost_node,) = (each.name for each in cluster.state.processes if 1 in each.shards)
    empty_nodes(cluster, lost_node)

    writes = [
        retried_put,
        partial(send_write, "PUT", f"/v1/documents/{lost_ids[1]}", body={"text": "no flag"}),
        partial(send_write, "DELETE", f"/v1/documents/{lost_ids[2]}"),
    ]
    case_deletion = partial(send_write, "POST", "/v1/deletions", body={"case_ids": ["B"]}, timeout_s=20)
    with ThreadPoolExecutor() as executor:
        responses = list(executor.map(lambda write: write(), [*writes, case_deletion]))
    assert {(each.status_code, each.json()["code"]) for each in responses} == {(503, "recovery_pending")}
    assert all("backup restore" in each.json()["detail"] for each in responses)
    assert any("shard 1 has lost data" in each for each in admin.get_status().problems)
    loader.put_document(intact_ids[1], "later")

    restored = run_json_command("backup", "restore", tmp_path / "backup", "--directory", cluster.directory)
    expected_counts = {"restored_count": len(lost_ids) - 1, "skipped_count": len(intact_ids)}
    assert restored == expected_counts | {"intact_shards": [0]}
    assert admin.get_policy().closed_reason
    assert [write().status_code for write in writes] == [409, 200, 200]
    assert admin.restore_backup(tmp_path / "backup").restored_count == 0
    expected_state = dict.fromkeys([*intact_ids[2:], *lost_ids[3:]], ("backed up", True))
    expected_state |= {intact_ids[1]: ("later", True), lost_ids[1]: ("no flag", True)}
    assert read_state(loader, IDS) == expected_state
    admin.change_policy(reopen=True)
    assert admin.create_backup(tmp_path / "next").pair_count == 1


def test_retry_of_a_backed_up_write_changes_nothing(cluster, tmp_path):
    (admin, loader), gateway = create_clients(cluster), Gateway(cluster)
    ids = ["deleted", "edited", "unchanged", "recreated", "case-member"]

    def send_writes():
        requests = [("PUT", f"/v1/documents/{each}", "loader", {"text": "first"}) for each in ids[:3]]
        requests.append(("DELETE", "/v1/documents/recreated", "loader"))
        requests.append(("POST", "/v1/deletions", "loader", {"case_ids": ["A"]}))
        return [gateway.send(*request, key="key").status_code for request in requests]

    send_writes()
    loader.delete_document("deleted")
    put_all(loader, ["edited", "recreated", "case-member"], "second", private=True, metadata={"case_id": "A"})
    expected_state = read_state(loader, ids)
    admin.create_backup(tmp_path / "backup")
    empty_nodes(cluster, NODE)
    admin.restore_backup(tmp_path / "backup")
    assert send_writes() == [409, 409, 200, 409, 409]
    assert read_state(loader, ids) == expected_state


@pytest.mark.parametrize("names_position", [True, False], ids=["present_release", "earlier_release"])
def test_stale_shard_is_refused_until_it_is_kept_or_discarded(cluster, tmp_path, names_position):
    (admin, loader), path = create_clients(cluster), tmp_path / "backup"
    restore = partial(run_command, "backup", "restore", path, "--directory", cluster.directory)
    ids = ["unchanged", "edited", "private", "deleted", "recreated"]
    put_all(loader, ids, "first")
    loader.put_training_pairs({"query": "q", "document_id": each} for each in ("deleted", "unchanged"))
    loader.delete_document("recreated")
    stale_state, stale_disk = read_state(loader, ids), copy_disk(cluster, NODE)
    cluster.start()
    loader.delete_document("deleted")
    put_all(loader, ["edited", "recreated"], "second")
    put_all(loader, ["private"], "first", private=True)
    backup_state = read_state(loader, ids)
    admin.create_backup(path)
    if not names_position:
        rewrite_pages(path, lambda page: replace(page, next_cursor=page.next_cursor and "earlier"))
    roll_back_node(cluster, stale_disk)

    refusal = restore(expected_exit_code=1).stderr
    assert "--keep-shard" in refusal
    assert "--discard-shard" in refusal
    assert refusal.count("log_index=") == 1 + names_position
    assert post_frames(cluster, list_frames(path)) == [200, 409]
    assert "does not exist" in restore("--keep-shard", 1, expected_exit_code=1).stderr
    assert "both" in restore("--keep-shard", 0, "--discard-shard", 0, expected_exit_code=1).stderr
    assert "Shards [0] were kept" in restore("--keep-shard", 0).stdout
    assert read_state(loader, ids) == stale_state
    put = partial(Gateway(cluster).send, "PUT", "/v1/documents/discarded", "loader", {"text": "text"}, "key")
    assert put().status_code == 200

    restore("--discard-shard", 0)
    assert put().status_code == 409
    assert read_state(loader, [*ids, "discarded"]) == backup_state
    loader.put_document("edited", "third")
    restore("--discard-shard", 0)
    assert read_texts(loader, "edited") == ["third"]
    # Without a position, nothing shows that the backup's "recreated" follows its delete.
    admin.change_policy(reopen=True, accept_revived=not names_position)
    assert admin.create_backup(tmp_path / "next").pair_count == 1
    hits = cluster.create_client().search("first second third text", 20).hits
    assert {hit.id for hit in hits} == backup_state.keys()


def test_stale_shard_that_is_newer_than_the_backup_is_skipped_and_accepts_writes(cluster, tmp_path):
    admin, loader = create_clients(cluster)
    put_all(loader, ["edited", "deleted"], "first")
    admin.create_backup(tmp_path / "backup")
    loader.delete_document("deleted")
    stale_disk = copy_disk(cluster, NODE)
    cluster.start()
    loader.put_document("edited", "lost")
    roll_back_node(cluster, stale_disk)
    assert admin.restore_backup(tmp_path / "backup", discard_shards=[0]).intact_shards == [0]
    assert read_texts(loader, "edited", "deleted") == ["first", None]
    loader.put_document("edited", "repeated")


def test_writes_after_an_undetected_rollback_do_not_pass_for_the_backups_history(cluster, tmp_path):
    admin, loader = create_clients(cluster)
    loader.put_document("report", "old")
    stale_disk = copy_disk(cluster, NODE)
    cluster.start()
    loader.put_document("report", "backed up")
    admin.create_backup(tmp_path / "backup")
    cluster.wipe(GATEWAY)
    install_disk(cluster, NODE, stale_disk)
    cluster.start()
    # These puts use the backup's term and log index again.
    for index in range(30):
        loader.put_document(f"other-{index}", "text")
    with pytest.raises(ConflictError, match="nothing was restored"):
        admin.restore_backup(tmp_path / "backup")


@pytest.mark.parametrize("write", ["put", "delete", "case_deletion"])
def test_rebuilt_site_that_has_accepted_a_write_is_refused(cluster, start_cluster, tmp_path, write):
    admin, loader = create_clients(cluster)
    put_all(loader, IDS, "text", metadata={"case_id": "A"})
    admin.change_policy(default_quota=600)
    admin.create_backup(tmp_path / "backup")
    admin, loader = create_clients(start_cluster(settings=SETTINGS, shards=3, **SINGLE_NODE))
    admin.change_policy(train=False)
    writes = {
        "put": partial(loader.put_document, IDS[0], "later"),
        "delete": partial(loader.delete_document, IDS[0]),
        "case_deletion": partial(loader.delete_cases, ["A"]),
    }
    writes[write]()
    state, policy = read_state(loader, IDS), admin.get_policy()
    with pytest.raises(ConflictError) as refusal:
        admin.restore_backup(tmp_path / "backup")
    shards = refusal.value.fields["shards"]
    assert shards == ([0, 1, 2] if write == "case_deletion" else [compute_shard(IDS[0], 3)])
    assert (read_state(loader, IDS), admin.get_policy()) == (state, policy)

    assert admin.restore_backup(tmp_path / "backup", discard_shards=shards).restored_count == len(IDS)
    assert read_texts(loader, *IDS) == ["text"] * len(IDS)
    policy = admin.get_policy()
    assert (policy.default_quota, policy.train, bool(policy.closed_reason)) == (600, False, True)


def test_interrupted_restore_blocks_writes_and_resumes_only_with_its_backup(start_cluster, tmp_path):
    cluster = start_cluster(settings=SETTINGS, sites=1, shards=2)
    (admin, loader), older, newer = create_clients(cluster), tmp_path / "older", tmp_path / "newer"
    for path in (older, newer):
        put_all(loader, IDS, path.name)
        admin.create_backup(path)
    empty_nodes(cluster, *NODES)
    frames = list_frames(older)
    assert post_frames(cluster, frames[:2]) == [200, 200]
    cluster.kill(*NODES, GATEWAY)
    cluster.start()
    cluster.wait_until_healthy()

    with pytest.raises(ConflictError, match="only a part of a backup"):
        admin.change_policy(reopen=True)
    with pytest.raises(ConflictError, match="unfinished restore"):
        admin.restore_backup(newer)
    response = Gateway(cluster).send("PUT", f"/v1/documents/{IDS[0]}", "loader", {"text": "early"})
    assert response.status_code == 503
    assert "until the restore" in response.json()["detail"]

    # The shards keep their documents, but cannot know that they have every frame that was sent.
    cluster.wipe(*NODES[:2])
    cluster.restart(*NODES[:2])
    wait_until(lambda: "may have lost" in admin.get_policy().closed_reason)
    cluster.wait_until_healthy()
    assert post_frames(cluster, frames[2:])[-1] == 409
    assert set(post_frames(cluster, frames)) == {200}
    assert read_texts(loader, *IDS) == ["older"] * len(IDS)
    with pytest.raises(ConflictError, match="nothing was restored"):
        admin.restore_backup(newer)
    admin.restore_backup(newer, discard_shards=[0, 1])
    assert read_texts(loader, *IDS) == ["newer"] * len(IDS)
    admin.change_policy(reopen=True)


def test_accepted_loss_allows_the_lost_deletes_before_the_reopening(cluster, tmp_path):
    admin, loader = create_clients(cluster)
    accept_loss = partial(run_json_command, "backup", "accept-loss", "--directory", cluster.directory)
    put_all(loader, ["kept", "deleted"], "text")
    assert accept_loss() == {"shards": []}
    stale_disk = copy_disk(cluster, NODE)
    cluster.start()
    loader.delete_document("deleted")
    admin.create_backup(tmp_path / "backup")
    roll_back_node(cluster, stale_disk)
    assert accept_loss() == {"shards": [0]}
    loader.delete_document("deleted")
    assert admin.get_policy().closed_reason

    empty_nodes(cluster, NODE)
    assert post_frames(cluster, list_frames(tmp_path / "backup")[:2]) == [200, 200]
    assert admin.accept_data_loss().shards == [0]
    admin.change_policy(reopen=True)
    loader.put_document("new", "text")
    assert read_texts(loader, "kept", "deleted", "new") == ["text", None, "text"]


def test_record_keeps_its_chunks_and_flag_at_another_shard_count(cluster, start_cluster, tmp_path):
    admin, loader = create_clients(cluster)
    loader.put_documents({"id": each, "chunks": ["a", "b", "c"], "private": each == IDS[0]} for each in IDS)
    ids = [each + suffix for each in IDS for suffix in ("", "#chunk=2", "#chunk=3")]
    expected_state = read_state(loader, ids)
    assert admin.create_backup(tmp_path / "backup").document_count == len(ids)
    admin, loader = create_clients(start_cluster(settings=SETTINGS, shards=3, **SINGLE_NODE))
    assert admin.restore_backup(tmp_path / "backup").restored_count == len(ids)
    assert read_state(loader, ids) == expected_state
    loader.delete_documents(IDS)
    assert read_state(loader, ids) == {}


def test_id_with_the_reserved_suffix_is_refused_before_any_change(cluster, tmp_path):
    (admin, loader), path = create_clients(cluster), tmp_path / "backup"
    loader.put_document("INV#chunk-2", "text")
    admin.create_backup(path)

    def rename_document(page):
        if not isinstance(section := page.content, ShardEntries):
            return page
        entries = [(key, value.replace(b"#chunk-2", b"#chunk=2")) for key, value in section.entries]
        return replace(page, content=replace(section, entries=entries))

    rewrite_pages(path, rename_document)
    empty_nodes(cluster, NODE)
    with pytest.raises(InvalidRequestError, match="INV#chunk=2"):
        admin.restore_backup(path)
    admin.change_policy(reopen=True)


def test_discard_spans_log_entries_and_an_erasure_removes_its_data(cluster, tmp_path):
    (admin, loader), canary = create_clients(cluster), create_canary()
    put_all(loader, IDS, "backed up")
    admin.create_backup(tmp_path / "backup")
    empty_nodes(cluster, NODE)
    admin.change_policy(reopen=True)
    put_all(loader, map(str, range(2 * ROWS_PER_DISCARD_ENTRY + 1)), canary)
    loader.put_training_pairs([{"query": canary, "document_id": "0"}])
    admin.restore_backup(tmp_path / "backup", discard_shards=[0])
    assert loader.get_status().document_count == len(IDS)
    assert find_files(cluster, canary)
    admin.erase_deleted_documents()
    assert find_files(cluster, canary) == []


@pytest.mark.parametrize("format_number", [1, 2, 3])
def test_backup_of_an_earlier_release_is_restored_whole(start_cluster, tmp_path, format_number):
    directory = extract_archive(f"cluster-{format_number}.tar.xz", tmp_path / "archive")
    admin, loader = create_clients(start_cluster(settings=content.SETTINGS, shards=3, **SINGLE_NODE))
    with (directory / content.BACKUP_FILE).open("rb") as file:
        pages = [page.content for page, _ in read_frames(file) if isinstance(page.content, ShardEntries)]
    documents = [
        decode_document(value) for page in pages if page.section == "documents" for _, value in page.entries
    ]
    assert admin.restore_backup(directory / content.BACKUP_FILE).restored_count == content.DOCUMENT_COUNT
    stored = loader.read_documents([each.id for each in documents])
    assert {each.id: (each.text, each.metadata, each.private) for each in stored} == {
        each.id: (each.text, msgspec.json.decode(each.metadata), each.private) for each in documents
    }
    admin.change_policy(reopen=True)
    pair_count = sum(len(page.entries) for page in pages if page.section == "pairs")
    assert admin.create_backup(tmp_path / "backup").pair_count == pair_count > 0
