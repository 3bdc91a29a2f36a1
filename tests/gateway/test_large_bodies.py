import asyncio
import io
import json
import tracemalloc
from types import SimpleNamespace
from unittest.mock import AsyncMock

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tenbridge.errors import CorruptionError, InvalidRequestError
from tenbridge.gateway.parsing import MAX_LINE_BYTES, SLICE_BYTES, SLICE_LINES
from tenbridge.gateway.routes import documents
from tenbridge.gateway.routes.documents import DocumentRoutes
from tenbridge.gateway.routes.id_lists import parse_deletion
from tenbridge.gateway.routes.restore import RestoreRoutes
from tenbridge.gateway.writes.bodies import ByteBudget, WriteRequest
from tenbridge.limits import MAX_CASE_IDS
from tenbridge.protocol.backup import (
    Page,
    ShardEntries,
    encode_frame,
    read_frame,
)
from tenbridge.protocol.documents import (
    DELETE_DOCUMENTS,
    FIND_CHUNK_IDS,
    READ_DOCUMENTS,
    DeleteReply,
    Document,
    ReadReply,
)


async def acknowledge_call(shard, method, *_):
    if method is DELETE_DOCUMENTS:
        return DeleteReply([])
    if method is FIND_CHUNK_IDS:
        return []
    return ReadReply([], []) if method is READ_DOCUMENTS else 0


def measure_request(monkeypatch, handler_name, body):
    """Return the handler's result or refusal, and its peak allocation as a multiple of the body's size."""
    monkeypatch.setattr(documents, "annotate_request", lambda *_, **__: None)
    monkeypatch.setattr(documents, "record_write_attempt", AsyncMock())
    routes = DocumentRoutes(
        SimpleNamespace(entry=SimpleNamespace(shard_count=1), call_leader=acknowledge_call), 1
    )
    request = SimpleNamespace(rel_url=SimpleNamespace(raw_path="/v1/documents/a"))
    tracemalloc.start()
    try:
        result = asyncio.run(getattr(routes, handler_name)(request, WriteRequest(body, b"digest")))
    except InvalidRequestError as error:
        result = error
    finally:
        _, peak_bytes = tracemalloc.get_traced_memory()
        tracemalloc.stop()
    return result, peak_bytes / len(body)


@pytest.mark.parametrize("size", [MAX_LINE_BYTES - 100, 2 * MAX_LINE_BYTES])
@pytest.mark.parametrize(
    ("handler_name", "template"),
    [
        ("_put_document", b'{"text":"a","metadata":{"a":[%b{}]}}'),
        ("_put_document", b'{"metadata":{"a":[%b{}]},"metadata":{}}'),
        ("_put_document", b'{"text":[%b{}]}'),
        ("_put_documents", b'{"id":"a","text":"a","metadata":{"a":[%b{}]}}'),
        ("_add_training_pairs", b'{"query":[%b{}]}'),
        ("_delete_documents", b'{"ids":[%b{}]}'),
    ],
)
def test_oversized_value_is_refused_without_being_decoded(monkeypatch, handler_name, template, size):
    result, inflation = measure_request(monkeypatch, handler_name, template % (b"{}," * (size // 3)))
    assert isinstance(result, InvalidRequestError) or len(result.errors) == 1
    assert inflation < 4


@pytest.mark.parametrize(
    ("template", "expected_count"),
    [(b'{"ids":[%b"a"]}', 100_001), (b'{"case_ids":["c"],"except_ids":[%b"a"]}', 1)],
)
def test_ids_of_a_deletion_are_not_decoded_at_once(monkeypatch, template, expected_count):
    result, inflation = measure_request(
        monkeypatch, "_delete_documents", template % (b'"document-1",' * 100_000)
    )
    assert result.acknowledged == expected_count
    assert inflation < 4


IDS = st.lists(st.text('a"\\[],: \né', min_size=1, max_size=6), max_size=5)


@settings(deadline=None)
@given(IDS, IDS, IDS, st.sampled_from([1, 300]), st.none() | st.just(1))
def test_sliced_deletion_equals_its_json(ids, case_ids, except_ids, repeat_count, indent):
    fields = {"except_ids": except_ids, "dry_run": False, "ids": ids * repeat_count, "case_ids": case_ids}
    deletion = asyncio.run(parse_deletion(json.dumps(fields, indent=indent).encode()))
    assert list(map(list, (deletion.ids, deletion.case_ids, deletion.except_ids))) == [
        fields["ids"],
        case_ids,
        except_ids,
    ]


@pytest.mark.parametrize(
    "body",
    [
        b'{"ids":["a",]}',
        b'{"ids":["a" "b"]}',
        b'{"ids":["a",1,"b"]}',
        b'{"ids":["a","","b"]}',
        b'{"ids":["\\x","b"]}',
        b'{"ids":["a","b"]',
        b'{"case_ids":[1.5,true]}',
        b'{"other":["a","b"]}',
        b'{"ids":["a"],"dry_run":true}',
        b'{"ids":["a"],"ids":["b"]}',
        pytest.param(b'{"case_ids":[%b"a"]}' % (b'"a",' * MAX_CASE_IDS), id="too many cases"),
    ],
)
def test_invalid_deletion_is_refused_whole(body):
    with pytest.raises(InvalidRequestError):
        asyncio.run(parse_deletion(body))


@pytest.mark.parametrize("case_ids", [[0], [-7, "a", 10**30], [81, "c" * 500] * 1000])
def test_integer_case_id_equals_its_digits(case_ids):
    deletion = asyncio.run(parse_deletion(json.dumps({"case_ids": case_ids, "except_ids": ["a"]}).encode()))
    assert (list(deletion.case_ids), list(deletion.except_ids)) == (list(map(str, case_ids)), ["a"])


def count_turns(coroutine):
    """Return the coroutine's exception or None, and the number of event-loop turns that it took."""

    async def run_coroutine():
        task, turn_count = asyncio.create_task(coroutine), 0
        while not task.done():
            await asyncio.sleep(0)
            turn_count += 1
        return task.exception(), turn_count

    return asyncio.run(run_coroutine())


@pytest.mark.parametrize("name", ["case_ids", "unknown"])
def test_refused_list_is_not_read_to_its_end(name):
    error, turn_count = count_turns(parse_deletion(json.dumps({name: ["a"] * 50 * MAX_CASE_IDS}).encode()))
    assert name in error.detail
    assert turn_count < 2 * MAX_CASE_IDS / SLICE_LINES


def create_restore(metadata, document_count):
    routes = RestoreRoutes(
        SimpleNamespace(entry=SimpleNamespace(shard_count=1), peers=[], call_leader=acknowledge_call),
        ByteBudget(0),
        lambda: asyncio.sleep(0),
    )
    entries = [(b"key", msgspec.msgpack.encode(Document("a", "text", metadata)))] * document_count
    return routes._restore_page(Page("id", 1, "next", ShardEntries(0, 0.0, "documents", entries)))


def test_oversized_parts_of_a_backup_are_refused_without_being_decoded(request):
    frame = encode_frame(Page("id", 1, None, ShardEntries(0, 0.0, "state", [(b"", b"")] * 200_000)))
    restore = create_restore(b'{"a":[%b{}]}' % (b"{}," * (len(frame) // 3)), 1)
    tracemalloc.start()
    request.addfinalizer(tracemalloc.stop)
    with pytest.raises(InvalidRequestError, match="metadata has"):
        asyncio.run(restore)
    with pytest.raises(CorruptionError, match="entries"):
        read_frame(io.BytesIO(frame))
    assert tracemalloc.get_traced_memory()[1] < 4 * len(frame)


def test_restore_decodes_large_documents_in_slices():
    metadata = b'{"a":[%b0]}' % (b"0," * 8_000)
    error, turn_count = count_turns(create_restore(metadata, 500))
    assert error is None
    assert turn_count > 500 * len(metadata) / (SLICE_BYTES + len(metadata))
