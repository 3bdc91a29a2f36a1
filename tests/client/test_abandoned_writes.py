"""A client abandons no write that a server may still apply."""

import asyncio
import hashlib
import json
import threading

import pytest

import tenbridge
from tenbridge.client import abandoned_writes
from tenbridge.errors import AuthenticationError, ConflictError, UnavailableError
from tests.support.async_waiting import wait_until

NO_RETRIES = {"read_retry_timeout_s": 0, "write_retry_timeout_s": 0}
TIMEOUT, TOO_LARGE, ACKNOWLEDGED = (504, b""), (413, b""), (200, {"acknowledged": 1, "errors": []})
WRITES = {
    "put_document": ("a/1", "text"),
    "put_documents": ([{"id": "a/1", "text": "text"}],),
    "put_training_pairs": ([{"document_id": "a/1", "query": "text"}],),
    "delete_document": ("a/1",),
    "delete_documents": (["a/1"],),
    "delete_cases": (["case"],),
}


def get_key(request):
    return request.headers["Idempotency-Key"]


def abandon_write(server, client, name="put_document"):
    """Return the error of a write whose cancellation fails too."""
    server.cancelled_keys = None
    server.replies += [TIMEOUT, TIMEOUT]
    with pytest.raises(UnavailableError) as raised:
        getattr(client, name)(*WRITES[name])
    server.cancelled_keys = []
    return raised.value


@pytest.mark.parametrize("name", WRITES)
@pytest.mark.parametrize("reply", [TIMEOUT, None], ids=str)
def test_failed_write_is_cancelled(start_server, create_client, name, reply):
    server = start_server(reply)
    with pytest.raises(UnavailableError) as raised:
        getattr(create_client(server, **NO_RETRIES), name)(*WRITES[name])
    assert server.cancelled_keys == [get_key(server.requests[0])]
    assert "cancellation" not in raised.value.fields


def test_final_error_cancels_only_an_unanswered_attempt(start_server, create_client):
    server = start_server((409, {"code": "conflict"}), TIMEOUT, (401, {"code": "unauthenticated"}))
    client = create_client(server)
    for error_type in (ConflictError, AuthenticationError):
        with pytest.raises(error_type):
            client.delete_document("a")
    assert server.cancelled_keys == [get_key(server.requests[1])]


@pytest.mark.parametrize("name", ["put_documents", "delete_documents"])
def test_unanswered_batch_is_cancelled_before_it_is_split(start_server, create_client, name):
    def acknowledge_half():
        assert server.cancelled_keys == [get_key(server.requests[0])]
        return ACKNOWLEDGED

    server = start_server(TIMEOUT, TOO_LARGE, acknowledge_half, acknowledge_half)
    items = [{"id": each, "text": "text"} for each in "ab"] if name == "put_documents" else ["a", "b"]
    assert getattr(create_client(server, write_retry_timeout_s=5), name)(items).acknowledged == 2


@pytest.mark.parametrize("name", WRITES)
def test_failed_cancellation_is_repeated_before_a_conflicting_write(start_server, create_client, name):
    server = start_server()
    client = create_client(server, **NO_RETRIES)
    cancellation = abandon_write(server, client, name).fields["cancellation"]
    write = server.requests[0]
    assert (cancellation["idempotency_key"], cancellation["path"]) == (get_key(write), write.path)
    assert cancellation["body_sha256"] == hashlib.sha256(write.body).hexdigest()

    server.cancelled_keys = None
    server.replies.append(TIMEOUT)
    with pytest.raises(UnavailableError):
        client.delete_documents(["a/1"])
    assert json.loads(server.requests[-1].body) == cancellation
    server.cancelled_keys = []
    server.replies += [ACKNOWLEDGED] * 2
    for _ in range(2):
        client.delete_documents(["a/1"])
        assert server.cancelled_keys == [get_key(write)]
    create_client(server).cancel_write(cancellation)
    assert server.cancelled_keys == [get_key(write)] * 2


def test_other_records_wait_only_for_many_abandoned_writes(start_server, create_client, monkeypatch):
    server = start_server()
    client = create_client(server, **NO_RETRIES)
    abandon_write(server, client)
    server.replies += [ACKNOWLEDGED] * 2
    client.delete_document("b")
    assert server.cancelled_keys == []
    monkeypatch.setattr(abandoned_writes, "MAX_ABANDONED_WRITES", 0)
    client.delete_document("b")
    assert server.cancelled_keys == [get_key(server.requests[0])]


def test_failed_policy_change_is_cancelled_before_the_next(start_server, create_client):
    server = start_server(TIMEOUT, TIMEOUT, (409, {"code": "conflict"}))
    client, server.cancelled_keys = create_client(server, **NO_RETRIES), None
    with pytest.raises(UnavailableError):
        client.change_policy(serve_foreign=True)
    server.cancelled_keys = []
    with pytest.raises(ConflictError):
        client.revoke_token("name")
    assert server.cancelled_keys == [get_key(server.requests[0])]


@pytest.mark.parametrize("writes_again", [False, True])
def test_write_of_a_cancelled_task_is_cancelled(start_server, credentials, writes_again):
    release_event = threading.Event()
    server = start_server(lambda: release_event.wait(60) and None, ACKNOWLEDGED)

    async def run():
        async with tenbridge.AsyncClient(server.url, "t", credentials / "ca.pem") as client:
            task = asyncio.create_task(client.put_document("a", "text"))
            await wait_until(lambda: len(server.replies) == 1)
            task.cancel()
            if writes_again:
                await client.delete_document("a")
                assert server.cancelled_keys

    asyncio.run(run())
    release_event.set()
    assert server.cancelled_keys == [get_key(server.requests[0])]


@pytest.mark.parametrize("line", [b'\xef\xbb\xbf{"id": "a", "text": "text"}', b'{"id": "a", "ids": 1}'])
def test_line_of_any_form_conflicts_with_a_write_of_its_id(line):
    writes = abandoned_writes.AbandonedWrites()
    write = writes.add_write("key", "/v1/documents", line + b"\n")
    assert writes.list_conflicting_writes("/v1/documents/a", b"") == [write]


@pytest.mark.usefixtures("keep_url_order")
def test_cancellation_passes_a_gateway_that_does_not_support_it(start_server, create_client):
    former, upgraded = start_server(TIMEOUT, (400, {"code": "invalid_request"})), start_server(TIMEOUT)
    former.cancelled_keys = None
    with pytest.raises(UnavailableError):
        create_client(former, upgraded, **NO_RETRIES).put_document("a", "text")
    assert upgraded.cancelled_keys == [get_key(former.requests[0])]


def test_failed_feedback_is_cancelled(start_server, create_client):
    server = start_server(TIMEOUT)
    with pytest.raises(UnavailableError):
        create_client(server, **NO_RETRIES).send_feedback("query", "a", True)
    assert server.cancelled_keys == [get_key(server.requests[0])]
