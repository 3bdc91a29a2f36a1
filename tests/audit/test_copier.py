"""What a process does about the copies of its log while a node is slow or silent."""

import asyncio
import os
from contextlib import nullcontext, suppress
from types import SimpleNamespace
from unittest.mock import Mock

from tenbridge.audit import copying
from tenbridge.audit.chain import list_files, read_file_id
from tenbridge.audit.copy_store import CopyStore
from tenbridge.audit.copying import AuditCopier
from tenbridge.cli import audit as audit_commands
from tenbridge.errors import DeadlineExceededError, UnavailableError
from tenbridge.node.maintenance.audit_copies import MAX_MISSED_SYNC_COUNT, AuditCopyService
from tenbridge.protocol import audit_copies as methods
from tenbridge.protocol.admin_api import AuditPage, AuditQuery
from tenbridge.protocol.audit_copies import CopyList, CopyPart, RecoveredQuery
from tests.audit.support import open_log, write_blocks

OWNER = "gateway"


class Holder:
    """Calls of the `failing_methods` are refused."""

    def __init__(self, directory):
        directory.mkdir()
        self.name, self.store, self.failing_methods, self.calls = directory.name, CopyStore(directory), (), []

    def notify(self, method, part):
        self.store.stream_block(OWNER, part)

    async def call(self, method, request, timeout_s):
        self.calls.append(method)
        if method in self.failing_methods:
            raise UnavailableError("the node is silent")
        if method is methods.LIST_AUDIT_COPIES:
            return CopyList(*self.store.list_copies(OWNER), "host")
        is_release = method is methods.RELEASE_AUDIT_COPY
        return (self.store.release_copy if is_release else self.store.extend_copy)(OWNER, request)


async def start_copier(directory, holders):
    """Return the log, and a function that writes a block and runs one periodic check."""
    audit, tasks = open_log(directory), Mock()
    AuditCopier(audit, SimpleNamespace(peers=holders, serving_peers=holders), tasks)

    async def run_check():
        audit.record_event("test", None, None, index=0)
        await audit.flush()
        await tasks.run_periodically.call_args.args[0]()

    return audit, run_check


def test_query_names_a_lost_log_until_its_copy_is_served(tmp_path, monkeypatch):
    async def lose_log():
        async def read_problem(*failing_methods):
            holder.failing_methods = failing_methods
            query = asyncio.create_task(audit.read_chunk(AuditQuery()))
            while not query.done():
                await run_check()
            return query.result().problem

        await (await start_copier(tmp_path / "lost", [holder]))[1]()
        audit, run_check = await start_copier(tmp_path / "empty", [holder])
        assert "cannot ask holder" in await read_problem(methods.LIST_AUDIT_COPIES)
        with monkeypatch.context() as patch:
            patch.setattr(copying, "RECOVERY_WAIT_S", 0.1)
            assert "try again" in await read_problem(methods.RELEASE_AUDIT_COPY)
        assert await read_problem() is None

    monkeypatch.setattr(copying, "RECOVERY_WAIT_S", 60)
    monkeypatch.setattr(copying, "SYNC_INTERVAL_S", 0.5)
    holder = Holder(tmp_path / "holder")
    asyncio.run(lose_log())
    assert holder.store.read_chunk(RecoveredQuery(AuditQuery(), frozenset([OWNER]), "", 0, 0)).chunk.records


def test_failed_holder_is_replaced_without_a_second_wait_for_it(tmp_path):
    async def fail_holder():
        audit, run_check = await start_copier(tmp_path / "log", holders)
        await run_check()
        other, failed = sorted(holders, key=lambda each: len(each.calls))
        failed.calls, failed.failing_methods = [], (methods.SYNC_AUDIT_COPY, methods.LIST_AUDIT_COPIES)
        await run_check()
        assert failed.calls == [methods.SYNC_AUDIT_COPY]
        assert list(other.store.list_copies(OWNER)[0].values()) == [audit.last_block.end_offset]

    holders = [Holder(tmp_path / name) for name in ("first", "second")]
    asyncio.run(fail_holder())


def test_copies_of_a_downgraded_process_are_no_second_log(tmp_path):
    async def list_exposed_ids(former_release_callers):
        network, tasks = Mock(**{"list_former_release_callers.return_value": former_release_callers}), Mock()
        AuditCopyService(network, SimpleNamespace(directory=holder_directory), tasks)
        for _ in range(MAX_MISSED_SYNC_COUNT + 1):
            await tasks.run_periodically.call_args.args[0]()
        return store.list_copies(OWNER)[1]

    write_blocks(tmp_path / "log", [0])
    (path,), store = list_files(tmp_path / "log"), Holder(holder_directory := tmp_path / "node").store
    store.extend_copy(OWNER, CopyPart(read_file_id(path), 0, path.read_bytes()))
    assert asyncio.run(list_exposed_ids(set())) == [read_file_id(path)]
    assert asyncio.run(list_exposed_ids({OWNER})) == []
    assert store.list_copies(OWNER)[0] == {read_file_id(path): path.stat().st_size}


def test_block_of_any_size_is_streamed(tmp_path):
    async def write_large_block():
        audit, run_check = await start_copier(tmp_path / "log", [holder])
        await run_check()
        for content in (os.urandom(3 * copying.PART_BYTES), b"later"):
            audit.record_event("test", None, None, content=content)
            await audit.flush()
        assert list(holder.store.list_copies(OWNER)[0].values()) == [audit.last_block.end_offset]

    holder = Holder(tmp_path / "holder")
    asyncio.run(write_large_block())


def test_file_is_copied_over_a_link_on_which_a_whole_part_times_out(tmp_path):
    class SlowHolder(Holder):
        async def call(self, method, request, timeout_s):
            if method is methods.EXTEND_AUDIT_COPY and len(request.content) > copying.PART_BYTES // 10:
                raise DeadlineExceededError("the link is slow")
            return await super().call(method, request, timeout_s)

    async def copy_file():
        audit, run_check = await start_copier(tmp_path / "log", [holder])
        audit.record_event("test", None, None, content=os.urandom(copying.PART_BYTES))
        for _ in range(50):
            with suppress(UnavailableError):
                await run_check()
        assert list(holder.store.list_copies(OWNER)[0].values()) == [audit.last_block.end_offset]

    holder = SlowHolder(tmp_path / "holder")
    asyncio.run(copy_file())


def test_export_reads_the_nodes_through_a_gateway_that_knows_recovered_logs(monkeypatch):
    def create_client(url, *_, **__):
        def query_audit(include_nodes, **_):
            node_readers.extend([url] * include_nodes)
            return AuditPage(records=[], cursor=None, problems={}, gateway=url.removeprefix("former"))

        return nullcontext(SimpleNamespace(query_audit=query_audit))

    node_readers, connection = [], Mock()
    connection.get_gateway_endpoint.return_value.urls = ["former", "upgraded"]
    monkeypatch.setattr("tenbridge.client.Client", create_client)
    list(audit_commands._read_site(connection, AuditQuery(), {}))
    assert node_readers == ["upgraded"]
