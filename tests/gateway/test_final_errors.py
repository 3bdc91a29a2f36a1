"""After a write's final error, none of its entries is in flight, and no other attempt can add one."""

import asyncio
import json
from itertools import count
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from tenbridge.errors import (
    ConflictError,
    LimitExceededError,
    OverloadedError,
    UnavailableError,
    UnsupportedMethodError,
)
from tenbridge.gateway.writes import writer as writer_module
from tenbridge.gateway.writes.bodies import WriteRequest
from tenbridge.gateway.writes.calls import commit_request
from tenbridge.gateway.writes.writer import DocumentWriter
from tenbridge.limits import MAX_ENTRY_DOCUMENTS
from tenbridge.protocol.documents import (
    ADD_FEEDBACK,
    DELETE_DOCUMENTS,
    PUT_DOCUMENTS,
    DeleteReply,
    PutReply,
    PutRequest,
    compute_shard,
)

# Far more event-loop turns than a writer needs to return an error.
SLOW_TURN_COUNT = 1_000


class SlowSite:
    """Shard 0 fails every condition at once, and shard 1 is slow. No call's cancellation reaches a shard."""

    entry = SimpleNamespace(shard_count=2)

    def __init__(self, slow_error=None):
        self.saved_ids, self.applied_keys, self.tasks, self._slow_error = [], set(), [], slow_error

    async def call_leader(self, shard, method, request, timeout_s):
        self.tasks.append(asyncio.ensure_future(self._apply_request(shard, request)))
        return await asyncio.shield(self.tasks[-1])

    async def _apply_request(self, shard, request):
        if not isinstance(request, PutRequest):
            self.applied_keys.add(request.key)
            return DeleteReply([])
        for _ in range(shard * SLOW_TURN_COUNT):
            await asyncio.sleep(0)
        if shard and self._slow_error:
            raise self._slow_error
        if request.key not in self.applied_keys:
            if request.if_exists or request.cancellation_key in self.applied_keys:
                raise ConflictError("refused")
            self.applied_keys.add(request.key)
            self.saved_ids += [each.id for each in request.documents]
        return PutReply(1)

    async def put_lines(self, lines):
        body = "\n".join(json.dumps({"text": "text"} | line) for line in lines).encode()
        return await DocumentWriter(self, 2.5).put_documents(WriteRequest(body, b"digest"))


def create_lines(shard, line_count, **fields):
    ids = (f"id-{index}" for index in count() if compute_shard(f"id-{index}", 2) == shard)
    return [{"id": next(ids), **fields} for _ in range(line_count)]


@pytest.mark.parametrize(
    ("lines", "error_type"),
    [
        (create_lines(0, 1, if_exists=True) + create_lines(1, 1), ConflictError),
        (create_lines(1, 2 * MAX_ENTRY_DOCUMENTS) + [{"id": ""}] * 11, LimitExceededError),
    ],
    ids=["condition", "line errors"],
)
def test_final_error_follows_the_entries_in_flight(monkeypatch, lines, error_type):
    monkeypatch.setattr(writer_module, "MAX_LINE_ERRORS", 10)

    async def run():
        site = SlowSite()
        with pytest.raises(error_type):
            await site.put_lines(lines)
        assert site.saved_ids and all(task.done() for task in site.tasks)

    asyncio.run(run())


def test_unknown_outcome_of_an_entry_outranks_a_final_error():
    site = SlowSite(UnavailableError("no leader"))
    with pytest.raises(UnavailableError):
        asyncio.run(site.put_lines(create_lines(0, 1, if_exists=True) + create_lines(1, 1)))


def test_delayed_attempt_saves_nothing_after_a_final_error():
    failing_lines = create_lines(0, 5 * MAX_ENTRY_DOCUMENTS + 1, if_exists=True)
    lines = failing_lines + create_lines(1, 1)

    async def run():
        site = SlowSite()
        with pytest.raises(ConflictError):
            await site.put_lines(lines)
        # In the delayed attempt, the failing entries are slower than the last line.
        other_site = SlowSite()
        other_site.applied_keys = site.applied_keys
        with pytest.raises(ConflictError):
            await other_site.put_lines(lines[-1:])
        assert site.saved_ids == other_site.saved_ids == []

    asyncio.run(run())


def test_failed_condition_of_one_entry_needs_no_other_shard():
    site = SlowSite()
    with pytest.raises(ConflictError):
        asyncio.run(site.put_lines(create_lines(0, 3, if_exists=True)))
    assert len(site.tasks) == 1


def test_overload_is_never_reported_for_a_write():
    async def call_leader(*_):
        raise OverloadedError("a follower's send queue is full")

    with pytest.raises(UnavailableError) as raised:
        asyncio.run(commit_request(SimpleNamespace(call_leader=call_leader), 0, ADD_FEEDBACK, None, 0.1))
    assert raised.value.http_status == 503


def test_line_that_the_previous_release_accepts_is_not_rejected_beside_its_leader():
    """That leader would acknowledge the whole retry of an old gateway, whose entry has one more line."""
    methods = []

    async def call_leader(shard, method, request, timeout_s):
        methods.append(method)
        raise UnsupportedMethodError(method.name)

    writer = DocumentWriter(
        SimpleNamespace(entry=SimpleNamespace(shard_count=1), call_leader=call_leader), 2.5
    )
    body = b'{"id": "a", "text": "x"}\n{"id": "b", "text": "x", "source": "row", "metadata": {"case_id": 1}}'
    with pytest.raises(UnavailableError, match="is reserved"):
        asyncio.run(writer.put_documents(WriteRequest(body, b"digest")))
    assert PUT_DOCUMENTS not in methods


def test_deletion_of_a_path_is_not_cancelled_at_a_leader_of_the_previous_release(monkeypatch):
    """That leader would acknowledge the cancelled retry of an old gateway."""
    monkeypatch.setattr(writer_module, "find_omitted_file", AsyncMock(return_value=("file-id", "memo.txt")))
    site = SimpleNamespace(entry=SimpleNamespace(shard_count=1))
    site.call_leader = AsyncMock(side_effect=UnsupportedMethodError("unknown"))
    with pytest.raises(UnavailableError, match=r"memo\.txt"):
        asyncio.run(DocumentWriter(site, 2.5).refuse_file_paths(WriteRequest(b"", b"digest"), ["memo.txt"]))
    assert DELETE_DOCUMENTS not in [call.args[1] for call in site.call_leader.call_args_list]
