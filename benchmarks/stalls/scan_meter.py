"""Measures the CPU time of a node's index scans for benchmarks/node_load.py, and can replace them by a stub.

The directory holds two kinds of int64: `stub_bytes`, from the benchmark, and each node's `PID.scan_ns`.
"""

import ctypes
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


def count_stub_bytes(mean_bytes: int, queries: bytes, limits: tuple[int, ...]) -> int:
    """A negative `mean_bytes` gives each query a cost of its own, which is the same at every node.

    Like that of hybrid scans of 10M passages, it is log-normal, and five times as high at k=100.
    """
    if mean_bytes > 0:
        return mean_bytes * len(limits)
    row_bytes, total = len(queries) // len(limits), 0.0
    for index, limit in enumerate(limits):
        quantile = 0.005 + 0.99 * zlib.crc32(queries[index * row_bytes : (index + 1) * row_bytes]) / 2**32
        total += (5 if limit > 10 else 1) * math.exp(LOG_COSTS.inv_cdf(quantile))
    return int(-mean_bytes * total)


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

    def search_with_meter(scan, queries, limits, *arguments, **keywords):
        """Like a real scan, the stub releases the GIL and evicts the core's caches."""
        start_ns = time.thread_time_ns()
        try:
            if not stub_bytes[0]:
                return search(scan, queries, limits, *arguments, **keywords)
            # The scan of an identifier's few rows has no segments.
            remaining_bytes = count_stub_bytes(stub_bytes[0], queries, limits) if scan.segments else 0
            while (byte_count := min(remaining_bytes, BUFFER_BYTES)) > 0:
                offset = random.randint(0, BUFFER_BYTES - byte_count)
                find_byte(ctypes.addressof(buffer) + offset, 0, byte_count)
                remaining_bytes -= byte_count
            return create_hit_block(limits)
        finally:
            elapsed_ns = time.thread_time_ns() - start_ns
            scan_ns[0] += elapsed_ns

    PreparedScan.search = search_with_meter
