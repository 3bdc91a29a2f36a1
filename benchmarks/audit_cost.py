"""The CPU cost of auditing a search: `python -m benchmarks.audit_cost`.

It replays the product's calls for one process at a time, and scales them to the target consortium.
"""

import asyncio
import os
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import msgspec

from tenbridge.audit.log import AuditLog
from tenbridge.audit.origins import SearchAuditor
from tenbridge.audit.reading import read_chunk, verify_chain
from tenbridge.config import GatewayConfig, Principal
from tenbridge.protocol.admin_api import AuditQuery
from tenbridge.protocol.audit import ServedBatch

SITE_COUNT = 40
NODES_PER_SITE = 3
QUERIES_PER_S = 3_000
BLOCK_COUNT = 1_000
QUERY = "wire transfers split below the reporting limit"


async def measure_block_seconds(
    audit: AuditLog, add_record: Callable[[], object], record_count: int
) -> float:
    """Return the CPU time, in all threads, of recording and writing one second's block."""
    start_time = time.process_time()
    for _ in range(BLOCK_COUNT):
        for _ in range(record_count):
            add_record()
        await audit.flush()
    return (time.process_time() - start_time) / BLOCK_COUNT


async def measure_costs(directory: Path) -> None:
    def create_config(name: str) -> GatewayConfig:
        files = dict.fromkeys(("consortium_file", "certificate_file", "key_file"), directory)
        return GatewayConfig(
            **files, name=name, site="site-00", https_address="", tokens=(), data_directory=directory / name
        )

    gateway, node = AuditLog(create_config("gateway")), AuditLog(create_config("node"))
    auditor, user = SearchAuditor(create_config("gateway")), Principal(name="analyst", role="analyst")

    def record_request() -> bytes:
        request_id = os.urandom(16).hex()
        origin = auditor.create_origin(request_id, user.name, None)
        fields = {
            "route": "POST /v1/search",
            "status": 200,
            "model_version": 1,
            "hit_count": 10,
            "own_ids": [],
        }
        fields.update(auditor.describe_query(origin, QUERY))
        gateway.record_event("request", user, request_id, address="127.0.0.1", **fields)
        return msgspec.msgpack.encode([origin])

    origins = record_request()

    def record_batch() -> None:
        node.add_record(ServedBatch(time.time(), "site-01", "site-01-gateway-0", True, 1, origins))

    # The worst case: every query is a batch of its own.
    core_count = 0.0
    for audit, add_record, record_count, process_count in (
        (gateway, record_request, QUERIES_PER_S // SITE_COUNT, SITE_COUNT),
        (node, record_batch, QUERIES_PER_S // NODES_PER_SITE, SITE_COUNT * NODES_PER_SITE),
    ):
        block_s = await measure_block_seconds(audit, add_record, record_count)
        core_count += block_s * process_count
        record_bytes = (
            sum(path.stat().st_size for path in audit.directory.iterdir()) / BLOCK_COUNT / record_count
        )
        print(
            f"{audit.process_name}: {1e6 * block_s:.0f} us per block of {record_count} records, "
            f"{1e6 * block_s / record_count:.2f} us and {record_bytes:.0f} bytes per record"
        )
    print(f"{SITE_COUNT} sites at {QUERIES_PER_S} queries/s: {core_count:.3f} cores")

    for name, read_log in (
        ("verify", lambda: verify_chain(node.directory)),
        (
            "look up an absent request id",
            lambda: read_chunk(node.directory, "", AuditQuery(request_id="0" * 32), 0),
        ),
        ("read one page", lambda: read_chunk(node.directory, "", AuditQuery(), 0)),
    ):
        start_time = time.perf_counter()
        read_log()
        print(f"{name}, in the node's log: {1e3 * (time.perf_counter() - start_time):.1f} ms")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        asyncio.run(measure_costs(Path(temporary_directory)))
