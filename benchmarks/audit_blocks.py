"""The cost of one durable audit block, and a record's wait for it: `python -m benchmarks.audit_blocks`.

The event loop is idle, or runs Python code in turns of `--turn-us`. `TMPDIR` selects the disk. To measure
another build, run this file with that build's interpreter.
"""

import argparse
import asyncio
import resource
import sys
import tempfile
import time
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import uvloop

from tenbridge.audit.log import AuditLog
from tenbridge.config import AuditConfig
from tenbridge.protocol.audit import ServedBatch
from tenbridge.service import GIL_SWITCH_INTERVAL_S

BLOCK_COUNT = 1_000
PAUSE_S = 0.002


async def occupy_loop(turn_s: float) -> None:
    while turn_s:
        end_time = time.perf_counter() + turn_s
        while time.perf_counter() < end_time:
            pass
        await asyncio.sleep(0)


def read_usage() -> np.ndarray:
    """Return the CPU time in microseconds of this thread and of the others, and the count of sleeps."""
    loop_s, sleep_count = time.thread_time(), resource.getrusage(resource.RUSAGE_SELF).ru_nvcsw
    return np.array([1e6 * loop_s, 1e6 * (time.process_time() - loop_s), sleep_count])


async def measure_blocks(directory: Path, turn_us: float, record_bytes: int) -> None:
    sys.setswitchinterval(GIL_SWITCH_INTERVAL_S)
    audit = AuditLog(SimpleNamespace(name="node", data_directory=directory, audit=AuditConfig()))
    task, waits_s, start_usage = asyncio.create_task(occupy_loop(turn_us / 1e6)), [], read_usage()
    for _ in range(BLOCK_COUNT):
        future, start_time = asyncio.get_running_loop().create_future(), time.perf_counter()
        audit.add_record(ServedBatch(time.time(), "site", "gateway", True, 1, b"", bytes(record_bytes)))
        audit.call_after_flush(
            audit.request_flush(True), 60, lambda future=future: future.set_result(time.perf_counter())
        )
        waits_s.append(await future - start_time)
        await asyncio.sleep(PAUSE_S)
    task.cancel()
    loop_us, threads_us, sleep_count = (read_usage() - start_usage) / BLOCK_COUNT
    loop_figure = "" if turn_us else f" loop_us={loop_us:.0f}"
    waits = "/".join(f"{1e3 * value:.2f}" for value in np.percentile(waits_s, [50, 99]))
    figures = f"wait={waits}ms threads_us={threads_us:.0f} sleeps={sleep_count:.1f}{loop_figure}"
    print(f"turn_us={turn_us:g} {figures}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--turn-us", type=float, nargs="+", default=[0, 300, 1_500])
    parser.add_argument("--record-bytes", type=int, default=1_500)
    arguments = parser.parse_args()
    for turn_us in arguments.turn_us:
        with tempfile.TemporaryDirectory() as directory:
            uvloop.run(measure_blocks(Path(directory), turn_us, arguments.record_bytes))


if __name__ == "__main__":
    main()
