"""Alternatives to the mechanisms of the search path, as patches. journal/search-path.md has their figures.

Name them in `TENBRIDGE_VARIANTS`, in the environment of servers that have benchmarks/stalls and the
repository on their PYTHONPATH: for example, "duplicate_requests set_send_utilization=0.3".
"""

import asyncio
import math

from msgspec.structs import replace

from tenbridge.executor import ScanExecutor
from tenbridge.fanout import routing
from tenbridge.gateway.search import batching
from tenbridge.gateway.search.scatter import Scatter
from tenbridge.gateway.search.sites import SiteRoutes


def duplicate_requests() -> None:
    """Both nodes of a distant site scan and reply, with no cancellation between them."""
    call_target = Scatter.call_target
    Scatter.call_target = lambda scatter, attempt, method, request: call_target(
        scatter, attempt, method, replace(request, tie=None)
    )


def set_backup_round_trip(round_trip_s: float = math.inf) -> None:
    """By default no site gets a backup."""
    SiteRoutes.compute_backup_round_trip = lambda routes, now: round_trip_s


def set_send_utilization(utilization: float) -> None:
    batching.SEND_UTILIZATION = utilization


def ignore_node_latency() -> None:
    """Avoid only silent nodes, and not slow ones."""
    routing.Target.record_service_time = lambda target, sample_s: None


def scan_in_event_loop() -> None:
    def run_job(executor, job) -> None:
        try:
            while True:
                job.run_time_slice()
        except Exception as error:
            result = error.value if isinstance(error, StopIteration) else error
            asyncio.get_running_loop().call_soon(job.deliver_result, result)

    ScanExecutor.submit_job = run_job
