"""A case deletion deletes all chunks of its rows, and no row that only has the case's id."""

from concurrent.futures import ThreadPoolExecutor
from itertools import count

import pytest

from tenbridge.errors import ConflictError
from tenbridge.protocol.documents import compute_shard
from tests.loading.memory_site import create_text
from tests.process.support import Gateway
from tests.support.commands import run_command
from tests.support.waiting import wait_until


def list_stored_ids(client, *case_ids):
    return sorted(each.id for each in client.list_case_documents(case_ids))


def post_deletion(cluster, **body):
    return Gateway(cluster).send("POST", "/v1/deletions", "loader", body).status_code


@pytest.fixture
def load_caseless_row(load_csv):
    return lambda row_id: load_csv(f'id,text\n{row_id},"{create_text("row", 2)}"\n', "--chunk-size", 100)


def test_own_case_is_deleted_with_its_edited_chunk(client, load_caseless_row):
    load_caseless_row("6")
    client.put_document("6#2", "edited", {"case_id": "6"})
    client.delete_cases(["6"])
    assert list_stored_ids(client, "6") == []


def test_deletion_of_a_case_that_a_row_without_a_case_shares_is_refused(client, load_caseless_row):
    load_caseless_row("7")
    client.put_document("note-7", "other", {"case_id": 7})
    with pytest.raises(ConflictError, match="row id='7'"):
        client.delete_cases([7])
    assert list_stored_ids(client, "7") == ["7", "7#2", "note-7"]
    client.delete_cases([7], ["7", "7#2"])
    assert list_stored_ids(client, "7") == ["7", "7#2"]


def test_case_is_deleted_together_with_the_named_row(cluster, client, load_caseless_row, load_csv):
    load_caseless_row("8")
    load_csv("id,case_id,text\nnote-8,8,other\n", "--replace-cases")
    run_command("delete", "--case", 8, "--directory", cluster.directory, expected_exit_code=1)
    assert list_stored_ids(client, "8") == ["8", "8#2", "note-8"]
    run_command("delete", 8, "--case", 8, "--directory", cluster.directory)
    assert list_stored_ids(client, "8") == []


def test_case_deletion_names_the_row_with_its_id(cluster, client, load_caseless_row):
    client.put_document("note-9", "other", {"case_id": "9"})
    load_caseless_row("9")
    assert "row:9" in run_command("delete", "--case", 9, "--directory", cluster.directory).stderr
    assert list_stored_ids(client, "9", "row:9") == ["9", "9#2"]


def test_refused_deletion_does_not_empty_the_case(cluster, client, load_caseless_row):
    load_caseless_row("10")
    client.put_document("note-10", "other", {"case_id": "10"})
    with pytest.raises(ConflictError):
        client.delete_cases(["10"], dry_run=True)
    for _ in range(2):
        run_command("delete", "note-10", "--case", 10, "--directory", cluster.directory, expected_exit_code=1)
        assert post_deletion(cluster, ids=["note-10"], case_ids=["10"]) == 409
    assert list_stored_ids(client, "10") == ["10", "10#2", "note-10"]
    assert post_deletion(cluster, ids=["10"], case_ids=["10"]) == 200
    assert list_stored_ids(client, "10") == []


def test_loaded_row_that_is_named_like_a_chunk_makes_the_case_ambiguous(client, load_caseless_row, load_csv):
    load_caseless_row("11")
    load_csv("id,case_id,text\n11#5,11,other\n")
    with pytest.raises(ConflictError, match="id='11#5'"):
        client.delete_cases(["11"])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an emptied case equals the row's own case")
def test_deletion_of_an_emptied_case_keeps_the_row_with_its_id(client, load_caseless_row):
    load_caseless_row("12")
    client.put_document("note-12", "other", {"case_id": "12"})
    client.delete_documents(["note-12"])
    client.delete_cases(["12"])
    assert client.read_documents(["12"])


def find_id(template, shard):
    return next(each for each in map(template.format, count()) if compute_shard(each, 2) == shard)


def test_deletion_includes_a_chunk_that_moves_to_a_shard_that_it_has_passed(start_cluster):
    cluster = start_cluster(sites=1, shards=2, replicas=1, nodes_per_site=2)
    client = cluster.create_client(role="loader")
    case_id, first_id, copy_id, new_id = (find_id(each, 0) for each in ("K{}", "a{}", "a{}#02", "b{}#2"))
    fields = {"text": "text", "metadata": {"case_id": case_id}}
    client.put_documents([{"id": first_id, **fields}])
    cluster.pause("site-00-node-1")
    with ThreadPoolExecutor(1) as executor:
        try:
            deletion = executor.submit(client.delete_cases, [case_id])
            wait_until(lambda: not client.read_documents([first_id]))
            client.put_documents({"id": each, "is_chunk": True, **fields} for each in (copy_id, new_id))
        finally:
            cluster.resume("site-00-node-1")
        deletion.result()
    assert list_stored_ids(client, case_id) == [new_id]
