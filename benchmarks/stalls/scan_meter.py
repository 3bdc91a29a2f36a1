"""Measures the CPU time of a node's index scans for benchmarks/node_load.py, and can replace them by a stub.

The directory holds two kinds of int64: `stub_bytes`, from the benchmark, and each node's `PID.scan_ns`.
A negative `stub_bytes` selects the stub of uneven cost.
"""

import ctypes
import importlib.util
import math
import mmap
import os
import random
import re
import struct
import sys
import time
import zlib
from functools import cache
from pathlib import Path
from statistics import NormalDist

BUFFER_BYTES = 128 << 20
STUB_FILE_NAME = "stub_bytes"
# Gives a mean of 1, if a tenth of the queries have k=100.
LOG_COSTS = NormalDist(-0.66, 0.8)


def map_counter(path: Path) -> memoryview:
    with path.open("a+b") as file:
        file.truncate(8)
        return memoryview(mmap.mmap(file.fileno(), 8)).cast("q")


@cache
def create_hit_block(limits: tuple[int, ...]) -> bytes:
    hits = [
        struct.pack("<ffIHHH", 1 - rank / 2_000, 0.5, rank, 0, 1, 12) + b"%07d-%04d" % (os.getpid(), rank)
        for rank in range(max(limits))
    ]
    queries = [struct.pack("<I", limit) + b"".join(hits[:limit]) for limit in limits]
    return struct.pack("<I", len(limits)) + b"".join(queries)


def compute_uneven_cost(queries: bytes, limits: tuple[int, ...], shard_count: int) -> float:
    """Each query has a cost of its own, with a mean of 1 on eight shards, which is the same at every node.

    Like that of hybrid scans of 10M passages, it is log-normal, and five times as high at k=100.
    """
    row_bytes, cost = len(queries) // len(limits), 0.0
    for index, limit in enumerate(limits):
        quantile = 0.005 + 0.99 * zlib.crc32(queries[index * row_bytes : (index + 1) * row_bytes]) / 2**32
        cost += (5 if limit > 10 else 1) * math.exp(LOG_COSTS.inv_cdf(quantile))
    return cost * (shard_count / 8) ** 0.75


def install_meter(directory: Path, cores_per_node: int) -> None:
    """Also confine each node of the first site to its own cores."""
    if (match := re.search(r"site-00-node-(\d+)", sys.orig_argv[-1])) is None:
        return
    cores, first_index = sorted(os.sched_getaffinity(0)), int(match[1]) * cores_per_node
    os.sched_setaffinity(0, [cores[(first_index + index) % len(cores)] for index in range(cores_per_node)])

    from tenbridge.index.version_index import PreparedScan

    stub_bytes, scan_ns = (
        map_counter(directory / STUB_FILE_NAME),
        map_counter(directory / f"{os.getpid()}.scan_ns"),
    )
    buffer = ctypes.create_string_buffer(b"\1" * BUFFER_BYTES)
    find_byte, search = ctypes.CDLL(None).memchr, PreparedScan.search
    find_byte.argtypes = (ctypes.c_void_p, ctypes.c_int, ctypes.c_size_t)

    start_s = time.thread_time()
    zlib.crc32(memoryview(buffer)[: BUFFER_BYTES // 4])
    checksum_bytes_per_s = BUFFER_BYTES // 4 / (time.thread_time() - start_s)

    def read_memory(remaining_bytes: int) -> None:
        while (byte_count := min(remaining_bytes, BUFFER_BYTES)) > 0:
            find_byte(ctypes.addressof(buffer) + random.randint(0, BUFFER_BYTES - byte_count), 0, byte_count)
            remaining_bytes -= byte_count

    def compute_checksum(byte_count: float, time_limit_s: float) -> None:
        """Costly scans that only read memory would slow each other down."""
        max_bytes = time_limit_s * checksum_bytes_per_s
        zlib.crc32(memoryview(buffer)[: int(min(byte_count, max_bytes))])
        if byte_count > max_bytes:
            raise TimeoutError

    def search_with_meter(scan, queries, limits, lexical=None, *time_limit_s):
        """Like a real scan, the stub releases the GIL. The scan of an identifier's few rows is free."""
        start_ns = time.thread_time_ns()
        try:
            if not stub_bytes[0]:
                return search(scan, queries, limits, lexical, *time_limit_s)
            if scan.segments and stub_bytes[0] > 0:
                read_memory(stub_bytes[0] * len(limits))
            elif scan.segments:
                cost = compute_uneven_cost(queries, limits, len(scan.shards))
                compute_checksum(-stub_bytes[0] * cost, min(time_limit_s, default=math.inf))
            return create_hit_block(limits)
        finally:
            elapsed_ns = time.thread_time_ns() - start_ns
            scan_ns[0] += elapsed_ns

    PreparedScan.search = search_with_meter
    if importlib.util.find_spec("tenbridge.node.search.short_scans"):
        install_pool_meter(stub_bytes, scan_ns)


def install_pool_meter(stub_bytes: memoryview, scan_ns: memoryview) -> None:
    """The native threads cannot run a stub, so those scans take the path of a failed task."""
    from tenbridge.node.search.short_scans import ShortScanPool

    submit_scan = ShortScanPool.submit_scan

    def submit_with_meter(*arguments):
        if stub_bytes[0]:
            raise NotImplementedError

        def record_time() -> None:
            scan_ns[0] += int(1e9 * tasks.pop().measure_cpu_time())
            arguments[-1]()

        tasks = [submit_scan(*arguments[:-1], record_time)]
        return tasks[0]

    ShortScanPool.submit_scan = submit_with_meter
