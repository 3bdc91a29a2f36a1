"""Delays a share of the shard requests of every node that has this directory on its PYTHONPATH.

The router learns of a delay only because no reply arrives. A node scans its shards in one call, so the whole
scan is delayed if any of its shards is: 7.7% of the scans of eight shards, at a share of 1%.

With `TENBRIDGE_ROUND_TRIPS_MS`, every server of a local cluster also gets the delays of site_delays.py.
With `TENBRIDGE_SCAN_METER`, nodes get the meter of scan_meter.py.
With `TENBRIDGE_LOOP_PROBE`, the probe of loop_probe.py writes to that directory in every server.
"""

import importlib.util
import os
import sys

STALL_S = 0.2
SERVER_MODULES = {
    f"tenbridge.{name}" for name in ("node", "gateway", "gateway.processes.child", "coordinator")
}


def delay_shard_requests(fraction: float) -> None:
    import asyncio
    import random

    from tenbridge.node.search.local import LocalSearcher

    start_search = LocalSearcher.start_search

    def start_or_delay_search(searcher, request, deadline, report):
        if random.random() < (1 - fraction) ** len(request.shards):
            return start_search(searcher, request, deadline, report)

        def start_late() -> None:
            nonlocal cancel
            cancel = start_search(searcher, request, deadline, report)

        cancel = asyncio.get_running_loop().call_later(STALL_S, start_late).cancel
        return lambda: cancel()

    LocalSearcher.start_search = start_or_delay_search


if SERVER_MODULES & set(sys.orig_argv) and (round_trips := os.environ.get("TENBRIDGE_ROUND_TRIPS_MS")):
    import site_delays

    site_delays.delay_site_connections([float(value) for value in round_trips.split()])

# An older installation without this package reads TENBRIDGE_STALL_FRACTION itself.
if {"tenbridge.node", "node"} & set(sys.orig_argv) and importlib.util.find_spec("tenbridge.node.search"):
    delay_shard_requests(float(os.environ.get("TENBRIDGE_STALL_FRACTION", "0")))

if "tenbridge.node" in sys.orig_argv and (meter_directory := os.environ.get("TENBRIDGE_SCAN_METER")):
    import pathlib

    import scan_meter

    scan_meter.install_meter(pathlib.Path(meter_directory), int(os.environ["TENBRIDGE_CORES_PER_NODE"]))

if probe_directory := os.environ.get("TENBRIDGE_LOOP_PROBE"):
    for module_name in SERVER_MODULES & set(sys.orig_argv):
        import pathlib

        import loop_probe

        loop_probe.install_probe(pathlib.Path(probe_directory), module_name)

for variant in os.environ.get("TENBRIDGE_VARIANTS", "").split():
    from benchmarks.alternatives import search_variants

    name, *values = variant.split("=")
    getattr(search_variants, name)(*map(float, values))
