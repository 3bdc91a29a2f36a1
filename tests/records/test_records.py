"""A put, a delete or a private flag covers every chunk of a record, through HTTP, the SDK and the CLI."""

import asyncio
import hashlib
import json
from base64 import urlsafe_b64decode, urlsafe_b64encode

import httpx
import msgspec
import pytest

from tenbridge import AsyncClient
from tenbridge.errors import ConflictError, InvalidRequestError, LimitExceededError
from tenbridge.gateway.search.paging import Cursor
from tenbridge.limits import MAX_ID_BYTES, MAX_LOOKUP_IDS, MAX_RECORD_BYTES, MAX_RECORD_CHUNKS, MAX_TEXT_BYTES
from tenbridge.protocol.api import CancellationRequest
from tenbridge.protocol.documents import compute_shard
from tenbridge.protocol.search import ListedHits
from tests.process.support import Gateway
from tests.records.support import create_chunks, find_hit_ids, list_chunk_ids, read_chunks
from tests.support.commands import run_command


def test_put_replaces_all_chunks(loader, foreign_analyst):
    loader.put_document("report", metadata={"case_id": 1}, chunks=create_chunks("firstword", 4))
    assert find_hit_ids(foreign_analyst, "firstword") == list_chunk_ids("report", 4)
    chunk = loader.get_document("report#chunk=4")
    assert (chunk.text, chunk.metadata, chunk.chunk_count) == ("firstword part3", {"case_id": 1}, 4)
    assert (
        loader.put_documents([{"id": "report", "chunks": create_chunks("secondword", 2)}]).acknowledged == 1
    )
    assert find_hit_ids(foreign_analyst, "firstword") == []
    assert find_hit_ids(foreign_analyst, "secondword") == list_chunk_ids("report", 2)
    loader.put_document("report", "whole")
    assert [(each.text, each.chunk_count) for each in read_chunks(loader, "report")] == [("whole", None)]


def test_record_has_one_flag(loader, foreign_analyst):
    loader.put_document("flagged", chunks=create_chunks("flagword", 3))
    loader.put_document("flagged", "flagword", private=True)
    assert find_hit_ids(foreign_analyst, "flagword") == []
    loader.put_document("flagged", chunks=create_chunks("flagword", 5))
    assert [each.private for each in read_chunks(loader, "flagged")] == [True] * 5
    assert find_hit_ids(foreign_analyst, "flagword") == []
    loader.put_document("flagged", chunks=create_chunks("flagword", 2), private=False)
    assert find_hit_ids(foreign_analyst, "flagword") == list_chunk_ids("flagged", 2)


def test_last_line_of_an_id_wins_with_the_last_flag(loader):
    lines = [{"chunks": ["a"] * 5, "private": True}, {"text": "b"}, {"chunks": ["c"] * 2}]
    assert loader.put_documents({"id": "repeated", **line} for line in lines).acknowledged == 3
    assert [(each.text, each.private) for each in read_chunks(loader, "repeated")] == [("c", True)] * 2


@pytest.mark.parametrize("interface", ["single", "bulk", "case", "command", "async"])
def test_delete_covers_all_chunks(cluster, loader, foreign_analyst, interface):
    async def delete_asynchronously():
        site = cluster.state.get_site("site-00")
        async with AsyncClient(site.gateway_urls, site.tokens["loader"], cluster.state.ca_file) as client:
            await client.put_document("long", chunks=create_chunks("deletedword", 9))
            await client.delete_document("long")

    loader.put_document("long", metadata={"case_id": "long-case"}, chunks=create_chunks("deletedword", 7))
    loader.put_document("long#2", "another row")
    {
        "single": lambda: loader.delete_document("long"),
        "bulk": lambda: loader.delete_documents(["long"]),
        "case": lambda: loader.delete_cases(["long-case"]),
        "command": lambda: run_command("delete", "long", "--directory", cluster.directory),
        "async": lambda: asyncio.run(delete_asynchronously()),
    }[interface]()
    assert find_hit_ids(foreign_analyst, "deletedword") == read_chunks(loader, "long") == []
    assert loader.get_document("long#2").text == "another row"


def test_case_deletion_spares_whole_records(loader):
    ids = [f"member-{index}" for index in range(6)]
    loader.put_documents({"id": each, "chunks": ["x"] * 150, "metadata": {"case_id": "big"}} for each in ids)
    except_ids = ["member-0", "member-1#chunk=3"]
    assert loader.delete_cases(["big"], except_ids, dry_run=True).document_count == 4 * 150
    loader.delete_cases(["big"], except_ids)
    assert {each.id for each in loader.list_case_documents(["big"])} == {
        *list_chunk_ids("member-0", 150),
        *list_chunk_ids("member-1", 150),
    }


def test_request_removes_more_chunks_than_one_entry_may(loader):
    ids, document_count = [f"huge-{index}" for index in range(8)], loader.get_status().document_count
    lines = [{"id": each, "chunks": [""] * 2_100} for each in ids]
    loader.put_documents(lines)
    assert loader.put_documents({"id": each, "text": "short"} for each in ids).acknowledged == len(ids)
    assert loader.get_status().document_count == document_count + len(ids)
    loader.put_documents(lines)
    loader.delete_documents(ids + ids)
    assert loader.get_status().document_count == document_count


def test_chunk_id_is_refused_in_every_write(cluster, loader):
    loader.put_document("whole", chunks=["a", "b"])
    gateway, path = Gateway(cluster), "/v1/documents/whole%23chunk%3D2"
    for response in (
        gateway.send("PUT", path, "loader", {"text": "edited"}),
        gateway.send("DELETE", path, "loader"),
        gateway.send("POST", "/v1/deletions", "loader", {"ids": ["whole", "whole#chunk=2"]}),
    ):
        assert response.status_code == 400 and "whole record id='whole'" in response.json()["detail"]
    (error,) = loader.put_documents([{"id": "whole#chunk=2", "text": "edited"}]).errors
    assert "reserved" in error.detail
    arguments = ("delete", "whole", "whole#chunk=2", "--directory", cluster.directory)
    assert "reserved" in run_command(*arguments, expected_exit_code=1).stderr
    assert [each.text for each in read_chunks(loader, "whole")] == ["a", "b"]


def test_revision_is_that_of_the_first_chunk(loader):
    revision = loader.put_document("conditional", chunks=["a", "b", "c"]).revision
    assert revision == loader.get_document("conditional").revision
    line = {"id": "conditional", "chunks": ["d", "e"], "if_revision": revision}
    assert loader.put_documents([line]).acknowledged == 1
    with pytest.raises(ConflictError):
        loader.put_documents([line | {"chunks": ["f"]}])
    assert [each.text for each in read_chunks(loader, "conditional")] == ["d", "e"]


@pytest.mark.parametrize(("method", "body"), [("PUT", {"chunks": ["a", "b"]}), ("DELETE", None)])
def test_retry_removes_no_chunk_of_a_later_put(cluster, loader, method, body):
    for _ in range(2):
        assert Gateway(cluster).send(method, "/v1/documents/retried", "loader", body, method).is_success
        if len(read_chunks(loader, "retried")) < 4:
            loader.put_document("retried", chunks=[method] * 4)
            revision = loader.get_document("retried").revision
    assert loader.get_document("retried").revision == revision and len(read_chunks(loader, "retried")) == 4
    loader.delete_document("retried")


def test_cancellation_covers_any_number_of_entries(cluster, loader):
    lines = (json.dumps({"id": f"cancelled-{index}", "chunks": [""] * 600}) for index in range(12))
    body, site = "\n".join(lines).encode(), cluster.state.get_site("site-00")
    digest = hashlib.sha256(body).hexdigest()
    loader.cancel_write(CancellationRequest("key", "/v1/documents", digest, len(body), 12))
    headers = {"Authorization": f"Bearer {site.tokens['loader']}", "Idempotency-Key": "key"}
    with httpx.Client(verify=Gateway(cluster)._context, trust_env=False, timeout=60) as client:
        assert (
            client.post(f"{site.gateway_urls[0]}/v1/documents", content=body, headers=headers).status_code
            == 409
        )
    assert loader.read_documents(f"cancelled-{index}" for index in range(12)) == []


@pytest.mark.parametrize(
    ("fields", "expected_message"),
    [
        ({}, "`text`"),
        ({"chunks": []}, "chunks"),
        ({"chunks": ["a"], "text": "b"}, "cannot be combined"),
        ({"chunks": ["a"], "is_chunk": True}, "cannot be combined"),
        ({"chunks": ["a", 1]}, "chunks"),
        ({"chunks": ["a", "x" * (MAX_TEXT_BYTES + 1)]}, "chunks[1] has"),
        ({"chunks": [""] * (MAX_RECORD_CHUNKS + 1)}, str(MAX_RECORD_CHUNKS)),
        ({"chunks": [""] * 1_000_000}, str(MAX_RECORD_CHUNKS)),
        ({"chunks": ["x" * MAX_TEXT_BYTES] * 32}, str(MAX_RECORD_BYTES)),
        ({"chunks": [""] * 1_000, "metadata": {"note": "x" * 10_000}}, str(MAX_RECORD_BYTES)),
        ({"chunks": ["a", "b"], "id": "x" * 505}, "last chunk"),
    ],
)
def test_invalid_record_is_refused_whole(loader, fields, expected_message):
    line = {"id": "invalid", **fields}
    response = loader.put_documents([line, {"id": "valid", "text": "text"}])
    assert response.acknowledged == 1 and expected_message in response.errors[0].detail
    assert response.errors[0].id == line["id"] and loader.read_documents([line["id"]]) == []


def test_oversized_record_raises_the_limit_error(loader):
    with pytest.raises(LimitExceededError):
        loader.put_document("invalid", chunks=["x" * MAX_TEXT_BYTES] * 33)


@pytest.mark.parametrize(
    "metadata",
    [*({"private": value} for value in (True, "true", 1, 1.0, [False, "true"])), {"Private": " Yes"}],
)
def test_true_flag_in_metadata_is_refused(loader, metadata):
    with pytest.raises(InvalidRequestError, match="private=true"):
        loader.put_document("misplaced", "text", metadata)
    lines = [
        {"id": "misplaced", "metadata": metadata, **each} for each in ({"text": "a"}, {"chunks": ["a", "b"]})
    ]
    assert len(loader.put_documents([*lines, lines[0] | {"private": None}]).errors) == 3
    assert loader.read_documents(["misplaced"]) == []


def test_metadata_may_repeat_or_deny_the_flag(loader):
    for metadata, flag in (({"private": True}, True), ({"private": True}, False), ({"private": False}, None)):
        loader.put_document("explicit", "text", metadata, private=flag)
        assert loader.get_document("explicit").private == bool(flag)


def test_access_request_for_a_chunk_ends_with_its_record(cluster, loader, foreign_analyst):
    for change_record in (
        lambda: loader.put_document("requested", "shorter"),
        lambda: loader.put_document("requested", chunks=["a", "b"], private=True),
        lambda: loader.delete_document("requested"),
    ):
        loader.put_document("requested", chunks=["a", "b"], private=False)
        request = foreign_analyst.request_access("site-00", "requested#chunk=2", "investigation")
        change_record()
        assert foreign_analyst.get_access_request(request.request_id).state == "ended"


def test_training_pair_may_name_a_chunk(loader):
    loader.put_document("paired", chunks=["a", "b"])
    pairs = [{"query": "query", "document_id": each} for each in list_chunk_ids("paired", 3)]
    assert [each.id for each in loader.put_training_pairs(pairs).errors] == ["paired#chunk=3"]


def test_response_ends_only_between_records(cluster, loader):
    record_ids = [each for each in map("large-{}".format, range(999)) if compute_shard(each, 64) == 0][:2]
    loader.put_documents({"id": each, "chunks": ["x" * 200_000] * 7} for each in record_ids)
    first_ids, second_ids = (list_chunk_ids(each, 7) for each in sorted(record_ids))
    ids = [each for pair in zip(first_ids, second_ids, strict=True) for each in pair]
    response = Gateway(cluster).send("POST", "/v1/document-reads", "loader", {"ids": ids}).json()
    assert ([each["id"] for each in response["documents"]], response["unread_ids"]) == (first_ids, second_ids)
    loader.delete_documents(record_ids)


@pytest.mark.parametrize(("path", "field"), [("case-documents", "case_ids"), ("file-documents", "paths")])
def test_lookup_of_the_most_values_may_escape_them(cluster, path, field):
    body = json.dumps(
        {field: ["\x01" * (MAX_ID_BYTES - 4) + f"{index:04}" for index in range(MAX_LOOKUP_IDS)]}
    )
    response = Gateway(cluster).send("POST", f"/v1/{path}", "loader", body.encode())
    assert response.json() == {"documents": [], "cursor": None}


def test_cursor_does_not_count_toward_the_size_of_a_search(cluster, loader):
    loader.put_documents([{"id": f"page-{index}", "text": "cash"} for index in range(2)])
    gateway = Gateway(cluster)
    cursor = msgspec.msgpack.decode(
        urlsafe_b64decode(gateway.search("cash", k=1)["next_cursor"]), type=Cursor
    )
    cursor.positions[0].listed["site-00"] = ListedHits(bytes(3_000_000))
    long_cursor = urlsafe_b64encode(msgspec.msgpack.encode(cursor)).decode()
    assert len(gateway.search("cash", k=1, cursor=long_cursor)["hits"]) == 1
    assert gateway.search("cash", filter={"case_id": long_cursor})["code"] == "request_too_large"


@pytest.mark.parametrize("case_id", ["é" * 8_000, "7" * 5_000], ids=["text", "digits"])
def test_longest_case_id_can_be_listed_and_deleted(loader, case_id):
    loader.put_document("long-case", "text", {"case_id": case_id})
    assert [each.id for each in loader.list_case_documents([case_id])] == ["long-case"]
    loader.delete_cases([case_id])
    assert loader.list_case_documents([case_id]) == []
