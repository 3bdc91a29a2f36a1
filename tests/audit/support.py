import asyncio
from contextlib import contextmanager
from pathlib import Path
from types import SimpleNamespace

from tenbridge.audit.log import AuditLog
from tenbridge.audit.reading import read_chunk, verify_chain
from tenbridge.config import AuditConfig
from tenbridge.errors import CorruptionError
from tenbridge.protocol.admin_api import AuditQuery
from tests.process.support import get_data_directory


def open_log(directory, **limits):
    return AuditLog(
        SimpleNamespace(
            name="node", data_directory=directory, audit=AuditConfig(directory=directory, **limits)
        )
    )


def write_blocks(directory, indexes, **limits):
    """Write one block per index, and stop as in a crash."""

    async def write():
        audit = open_log(directory, **limits)
        for index in indexes:
            audit.record_event("test", None, f"{index:032x}", index=index)
            await audit.flush()

    asyncio.run(write())


def read_records(directory, **filters):
    records, next_block = [], 0
    while next_block is not None:
        chunk = read_chunk(directory, "node", AuditQuery(**filters), next_block)
        records, next_block = records + chunk.records, chunk.next_block
    return records


def read_indexes(directory, **filters):
    return [record.fields["index"] for record in read_records(directory, kind="test", **filters)]


def read_log(cluster, name, **filters):
    return read_records(get_data_directory(cluster, name) / "audit", **filters)


@contextmanager
def stall_audit_disk(cluster, name):
    marker = Path(get_data_directory(cluster, name), "audit.hang-fsync")
    marker.touch()
    try:
        yield
    finally:
        marker.unlink()


def verify_head(directory, head):
    """Verify one log as `audit verify --head` does."""
    absent_heads = {head}
    summary = verify_chain(directory, absent_heads.discard)
    if absent_heads:
        raise CorruptionError(f"no block has head={head}; the log was truncated or rewritten")
    return summary
