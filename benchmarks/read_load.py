"""Loads one node with reads by row and with pings, whose latency is that of the node's event loop.

python -m benchmarks.read_load DIRECTORY --rates 500 1500

DIRECTORY is the result of `benchmarks.run --profile site --nodes-per-site 3 --prepare-only`.
"""

import argparse
import asyncio
import gc
import random
import sys
import time
from functools import partial
from pathlib import Path

import msgspec
import numpy as np
import uvloop

from benchmarks.api import ClusterApi
from benchmarks.cluster import LocalCluster
from benchmarks.preparation import read_preparation, wait_until_settled
from tenbridge.config import GatewayConfig, prepare_process
from tenbridge.cpu_time import read_cpu_seconds
from tenbridge.errors import TenbridgeError
from tenbridge.protocol.method import Empty
from tenbridge.protocol.search import PING_SEARCH, READ_ROWS
from tenbridge.transport.network import Network

SITE, NODE = "site-00", "site-00-node-0"
CALLER_CONFIG = f"cluster/organisations/{SITE}/kits/{SITE}-gateway-0/config.toml"
CALLER_COUNT = 16
# As at a node of a site with two replica sets.
ROWS_PER_READ, SHARD_COUNT = 10, 4
PINGS_PER_READ = 2
TIMEOUT_S = 0.95


async def measure_rate(peers: list, row_count: int, rate: float, duration_s: float) -> str:
    generator, due_time = random.Random(0), time.monotonic()
    latencies_s: dict[object, list[float]] = {READ_ROWS: [], PING_SEARCH: []}

    def record_reply(method: object, index: int, start_time: float, reply: object) -> None:
        if not isinstance(reply, TenbridgeError):
            latencies_s[method][index] = time.monotonic() - start_time

    end_time = due_time + duration_s
    while due_time < end_time:
        # Polling gives arrivals that are finer than the event loop's timers.
        await asyncio.sleep(0)
        if due_time > time.monotonic():
            continue
        method, request = PING_SEARCH, Empty()
        if generator.random() < 1 / (1 + PINGS_PER_READ):
            rows = generator.sample(range(row_count), ROWS_PER_READ)
            method, request = READ_ROWS, [(generator.randrange(SHARD_COUNT), row) for row in rows]
        callback = partial(record_reply, method, len(latencies_s[method]), time.monotonic())
        latencies_s[method].append(TIMEOUT_S)
        generator.choice(peers).start_call(method, msgspec.msgpack.encode(request), TIMEOUT_S, callback)
        due_time += generator.expovariate(rate * (1 + PINGS_PER_READ))
    await asyncio.sleep(TIMEOUT_S)
    return ", ".join(
        f"{method.name} " + " / ".join(f"{1_000 * each:.1f}" for each in np.percentile(values, [50, 90, 99]))
        for method, values in latencies_s.items()
    )


async def measure_rates(arguments: argparse.Namespace, pid: int) -> None:
    config, consortium = prepare_process(arguments.directory / CALLER_CONFIG, GatewayConfig)
    peers = [Network(config, consortium).get_peer(NODE) for _ in range(CALLER_COUNT)]
    for peer in peers:
        await peer.call(PING_SEARCH, Empty(), 30)
    # Each of the eight shards has about an eighth of the documents.
    row_count = read_preparation(arguments.directory).dataset.document_count // 10
    for rate in arguments.rates:
        start_cpu_s = read_cpu_seconds(pid)
        figures = await measure_rate(peers, row_count, rate, arguments.duration)
        core_count = (read_cpu_seconds(pid) - start_cpu_s) / arguments.duration
        print(f"{rate:g} reads/s, p50 / p90 / p99 in ms: {figures}; {core_count:.2f} cores")
        gc.collect()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=lambda text: Path(text).absolute())
    parser.add_argument("--rates", type=float, nargs="+", default=[500, 1_500], help="reads/s")
    parser.add_argument("--duration", type=float, default=5, help="of each rate, in seconds")
    arguments = parser.parse_args()
    local = LocalCluster(str(Path(sys.executable).with_name("tenbridge")), arguments.directory, (), ())
    try:
        with ClusterApi(local.start(0, {})) as api:
            wait_until_settled(api)
            gc.disable()
            uvloop.run(measure_rates(arguments, next(p.pid for p in api.cluster.processes if p.name == NODE)))
    finally:
        local.stop()


if __name__ == "__main__":
    main()
