import asyncio
import json
import random
from types import SimpleNamespace

import pytest

from tenbridge.errors import LimitExceededError, OverloadedError, UnavailableError
from tenbridge.gateway.parsing import RecordPut
from tenbridge.gateway.writes import bodies
from tenbridge.gateway.writes import writer as writer_module
from tenbridge.gateway.writes.bodies import ByteBudget, WriteRequest
from tenbridge.gateway.writes.writer import DocumentWriter
from tenbridge.limits import MAX_ENTRY_BYTES, MAX_ENTRY_DOCUMENTS, MAX_TEXT_BYTES
from tenbridge.protocol.documents import Document, PutReply


class FakeSite:
    """Applies each entry after a random delay, so that concurrent entries are reordered."""

    entry = SimpleNamespace(shard_count=2)

    def __init__(self, seed=0, failures=()):
        self.texts, self.requests, self.failures = {}, [], list(failures)
        self._generator = random.Random(seed)

    async def call_leader(self, shard, method, request, timeout_s):
        self.requests.append(request)
        await asyncio.sleep(self._generator.random() * 0.01)
        if self.failures:
            raise self.failures.pop()
        self.texts.update((document.id, document.text) for document in request.documents)
        return PutReply(1)

    async def load_documents(self, documents):
        body = "\n".join(json.dumps({"id": document_id, "text": text}) for document_id, text in documents)
        return await DocumentWriter(self, 2.5).put_documents(WriteRequest(body.encode(), b"digest"))


def test_last_line_of_an_id_wins_and_keys_do_not_depend_on_timing():
    generator = random.Random(1)
    documents = [(f"id-{generator.randrange(60_000)}", str(line)) for line in range(10_000)]
    entries = []
    for seed in range(2):
        site = FakeSite(seed)
        assert asyncio.run(site.load_documents(documents)).acknowledged == len(documents)
        assert site.texts == dict(documents)
        entries.append({request.key: request.documents for request in site.requests})
        assert len(entries[-1]) == len(site.requests)
        # An entry holds only the last of its lines with one id.
        assert 1_000 < max(len(request.documents) for request in site.requests) <= MAX_ENTRY_DOCUMENTS
    assert entries[0] == entries[1]


def test_entries_stay_within_the_byte_limit():
    site = FakeSite()
    asyncio.run(site.load_documents([(str(index), "x" * MAX_TEXT_BYTES) for index in range(20)]))
    assert len(site.texts) == 20
    assert (
        max(sum(len(each.text) for each in request.documents) for request in site.requests) <= MAX_ENTRY_BYTES
    )


def test_failed_entry_is_not_overtaken_by_a_later_line_of_its_id():
    site = FakeSite(failures=[UnavailableError("no leader")])
    with pytest.raises(UnavailableError):
        asyncio.run(site.load_documents([("same", str(line)) for line in range(2000)]))
    assert len(site.requests) == 1


def test_overloaded_shard_is_retried_with_the_same_key():
    site = FakeSite(failures=[OverloadedError("busy")])
    assert asyncio.run(site.load_documents([("a", "text")])).acknowledged == 1
    assert [request.key for request in site.requests] == [site.requests[0].key] * 2


def test_private_write_has_time_to_wait_out_a_lease():
    lease_duration_s = 25

    async def call_leader(shard, method, request, timeout_s):
        assert timeout_s > writer_module.WRITE_TIMEOUT_S + lease_duration_s
        return PutReply(1)

    writer = DocumentWriter(SimpleNamespace(entry=FakeSite.entry, call_leader=call_leader), lease_duration_s)
    write = WriteRequest(b'{"id": "a", "text": "text", "private": true}', b"digest")
    assert asyncio.run(writer.put_record(write, RecordPut([Document("a", "text", private=True)]))) == 1
    assert asyncio.run(writer.put_documents(write)).acknowledged == 1


def test_put_that_may_remove_chunks_has_time_to_wait_out_a_lease():
    lease_duration_s = 25

    async def call_leader(shard, method, request, timeout_s):
        assert timeout_s > 2 * lease_duration_s
        return PutReply(1)

    writer = DocumentWriter(SimpleNamespace(entry=FakeSite.entry, call_leader=call_leader), lease_duration_s)
    assert asyncio.run(writer.put_record(WriteRequest(b"", b"digest"), RecordPut([Document("a", "b")]))) == 1


def test_cancellation_drops_unsent_entries():
    async def run():
        site = FakeSite()
        task = asyncio.create_task(site.load_documents([(str(index), "text") for index in range(50_000)]))
        while not site.requests:
            await asyncio.sleep(0)
        task.cancel()
        await asyncio.gather(task, return_exceptions=True)
        assert asyncio.all_tasks() == {asyncio.current_task()}
        assert len(site.requests) <= 2 * writer_module.MAX_CHUNKS_IN_FLIGHT

    asyncio.run(run())


def test_error_list_is_bounded(monkeypatch):
    monkeypatch.setattr(writer_module, "MAX_LINE_ERRORS", 10)
    assert len(asyncio.run(FakeSite().load_documents([("", "text")] * 10)).errors) == 10
    with pytest.raises(LimitExceededError, match="line=11"):
        asyncio.run(FakeSite().load_documents([("", "text")] * 11))


def test_byte_budget_waits_for_room_and_then_refuses(monkeypatch):
    async def run():
        budget = ByteBudget(100)
        await budget.acquire_bytes(80)
        waiter = asyncio.create_task(budget.acquire_bytes(50))
        await asyncio.sleep(0)
        assert not waiter.done()
        budget.release_bytes(80)
        await waiter
        monkeypatch.setattr(bodies, "MAX_WAIT_S", 0.01)
        with pytest.raises(OverloadedError):
            await budget.acquire_bytes(51)
        assert budget.available_bytes == 50

    asyncio.run(run())
