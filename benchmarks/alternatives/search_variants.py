"""Alternatives to the mechanisms of the search path, as patches. journal/search-path.md has their figures.

Name them in `TENBRIDGE_VARIANTS`, in the environment of servers that have benchmarks/stalls and the
repository on their PYTHONPATH: for example, "duplicate_requests set_batch_interval=0.02".
"""

import asyncio
import ctypes
import math
import os
import struct
import time
from collections import Counter

from tenbridge import executor, service
from tenbridge.audit import copying, log
from tenbridge.clock import read_clock
from tenbridge.fanout import routing
from tenbridge.gateway.search import batching, document_fetch, engine, sites, turns
from tenbridge.gateway.search.scatter import Scatter
from tenbridge.gateway.search.sites import SiteRoutes
from tenbridge.node.builds import term_indexing
from tenbridge.node.search import costs, row_reads
from tenbridge.node.search.backups import BackupRequests
from tenbridge.node.search.router import SiteSearch
from tenbridge.node.search.short_scans import ShortScanPool
from tenbridge.node.state import backlog
from tenbridge.web.record_waits import RecordWaits


def duplicate_requests() -> None:
    """Both nodes of a distant site scan and reply, with no cancellation between them."""
    encode_request = Scatter.encode_request
    Scatter.encode_request = lambda scatter, site, tie: encode_request(scatter, site, None)


def start_backups_beside_late_nodes(prompt_count: float = 3) -> None:
    """After a partner was late, its next backups start at once. journal/second-attempts.md has the figures.

    That gains 1 to 2 ms for 3% to 17% more scans.
    """
    hold_backup, start_backup = BackupRequests.hold_backup, BackupRequests._start_backup
    missing_counts: Counter[tuple[BackupRequests, str]] = Counter()

    def hold_or_start_backup(backups, call, tie, delay_s, start, on_drop) -> None:
        if missing_counts[backups, tie.partner] > 0 and backups._has_idle_thread():
            start()
            start = on_drop = lambda: None
        missing_counts[backups, tie.partner] -= 1
        hold_backup(backups, call, tie, delay_s, start, on_drop)

    def record_late_partner(backups, key, partner, *arguments) -> None:
        missing_counts[backups, partner] = int(prompt_count)
        start_backup(backups, key, partner, *arguments)

    BackupRequests.hold_backup, BackupRequests._start_backup = hold_or_start_backup, record_late_partner


def set_backup_round_trip(round_trip_s: float = math.inf) -> None:
    """By default no site gets a backup."""
    SiteRoutes.backup_round_trip_s = property(lambda routes: round_trip_s, lambda routes, value: None)


def set_batch_interval(interval_s: float, queue_delay_factor: float = batching.QUEUE_DELAY_FACTOR) -> None:
    batching.BASE_INTERVAL_S, batching.SEND_TIME_FACTOR = interval_s, 0
    batching.SUSTAINED_SEND_TIME_FACTOR = 0
    batching.QUEUE_DELAY_FACTOR = queue_delay_factor


def ignore_lag_of_slowest_sites() -> None:
    """As in release 0.2.0, the sites beyond the minimum coverage do not count (journal/batch-interval.md)."""

    def measure_loop_lag(outcome) -> float:
        lags_s = sorted(reply.loop_lag_s for reply in outcome.replies.values())
        return max(lags_s[: outcome.record.required], default=0.0)

    engine.Outcome.measure_loop_lag = measure_loop_lag


def group_early_replies(sleep_s: float = 0.003) -> None:
    """The loop sleeps after a reply while no batch can end, so that one wake-up reads several replies.

    That saves no CPU time, and delays every other request (journal/gateway-batch-cost.md).
    """
    send_requests, accept_reply = Scatter.send_requests, Scatter.accept_reply
    earliest_end_times: dict[Scatter, float] = {}
    is_scheduled = False

    def sleep_if_idle() -> None:
        nonlocal is_scheduled
        is_scheduled = False
        if read_clock() + sleep_s < min(earliest_end_times.values(), default=0.0):
            time.sleep(sleep_s)

    def record_scatter(scatter, *arguments):
        result = send_requests(scatter, *arguments)
        earliest_end_times[scatter] = scatter.start_time + scatter._context.routes.max_round_trip_s
        result.add_done_callback(lambda _: earliest_end_times.pop(scatter))
        return result

    def schedule_sleep(scatter, *arguments) -> bool:
        nonlocal is_scheduled
        if not is_scheduled:
            is_scheduled = True
            asyncio.get_running_loop().call_soon(sleep_if_idle)
        return accept_reply(scatter, *arguments)

    Scatter.send_requests, Scatter.accept_reply = record_scatter, schedule_sleep


def set_searches_per_turn(count: float) -> None:
    turns.SEARCHES_PER_TURN = engine.SEARCHES_PER_TURN = int(count)


def set_site_hedge_delay(min_delay_s: float) -> None:
    sites.MIN_SITE_HEDGE_DELAY_S = min_delay_s


def wait_for_records_separately() -> None:
    """The first search of a batch starts an audit block by itself."""

    async def flush_records(waits, deadline) -> bool:
        await waits.audit.flush()
        return True

    RecordWaits.wait_for_records = flush_records


def fetch_documents_after_the_merge() -> None:
    document_fetch.MIN_EARLY_FETCH_ROUND_TRIP_S = math.inf


def keep_backlog_limit_during_searches() -> None:
    backlog.MIN_BUSY_SEARCH_RATE = math.inf
    term_indexing.MIN_URGENT_BYTES = backlog.MAX_NODE_BACKLOG_BYTES // 4


def skip_audit_wait() -> None:
    """The most that a gateway could gain by writing a search's record during the round trip."""

    async def return_at_once(waits, deadline) -> bool:
        return True

    RecordWaits.wait_for_records = return_at_once


def ignore_node_latency() -> None:
    """Avoid only silent nodes, and not slow ones."""
    routing.Target.record_service_time = lambda target, sample_s: None


def wait_whole_interval() -> None:
    """A batch's first query waits for the interval, even if the last batch left long ago."""
    add_query = batching.Batcher.add_query

    def add_waiting_query(batcher, query, now) -> None:
        if not batcher._queries:
            batcher._last_flush_time = now
        add_query(batcher, query, now)

    batching.Batcher.add_query = add_waiting_query


def prefer_first_node() -> None:
    """All requests go to a route's first node unless it is slow, so they share wake-ups and audit blocks."""
    create_route = routing.Route.__init__

    def create_fixed_route(route, *arguments) -> None:
        create_route(route, *arguments)
        del route._orders[1:]

    routing.Route.__init__ = create_fixed_route


def set_loop_time_slice(slice_s: float, is_inherited: float = 0) -> None:
    """From Linux 6.12 on, the event loop then preempts threads with the default slice. For x86-64 only."""
    sched_setattr, reset_on_fork = 314, not is_inherited
    attributes = struct.pack("IIQiIQQQ", 48, 0, reset_on_fork, 0, 0, int(1e9 * slice_s), 0, 0)
    if ctypes.CDLL(None).syscall(sched_setattr, 0, attributes, 0):
        raise OSError(f"sched_setattr refused slice_s={slice_s}")


def set_thread_slices(python_slice_s: float, scan_slice_s: float) -> None:
    """0 is the default slice. journal/loop-scan-limit.md has this and the next variant."""
    submit_scan = ShortScanPool.submit_scan

    def start_threads(*arguments):
        ShortScanPool.submit_scan = submit_scan
        set_loop_time_slice(scan_slice_s, is_inherited=True)
        try:
            return submit_scan(*arguments)
        finally:
            set_loop_time_slice(python_slice_s, is_inherited=True)

    set_loop_time_slice(python_slice_s, is_inherited=True)
    ShortScanPool.submit_scan = start_threads


def prefer_loop_at_gil(switch_interval_s: float, timer_slack_s: float) -> None:
    """The timer slack delays the Python scan threads' requests for the GIL, but not the event loop's."""
    run_jobs, set_timer_slack = executor.ScanExecutor._run_jobs, 29

    def run_with_slack(scan_executor) -> None:
        ctypes.CDLL(None).prctl(set_timer_slack, ctypes.c_ulong(int(1e9 * timer_slack_s)), 0, 0, 0)
        run_jobs(scan_executor)

    service.GIL_SWITCH_INTERVAL_S, executor.ScanExecutor._run_jobs = switch_interval_s, run_with_slack


def set_loop_scan_limit(max_scan_s: float = -1.0) -> None:
    """By default every scan runs in a thread. journal/node-search-path.md has this and the next variants."""
    costs.MAX_LOOP_SCAN_S = costs.MAX_LOOP_QUERY_S = max_scan_s


def set_group_commit_interval(interval_s: float) -> None:
    log.GROUP_COMMIT_INTERVAL_S = interval_s


def start_backups_before_the_audit_write() -> None:
    log.AuditLog.estimate_flush_time = lambda audit, is_urgent: 0.0


def ignore_urgency() -> None:
    """Every record waits for the group commit's interval. journal/audit-waits.md has this and the next."""
    request_flush, estimate_flush_time = log.AuditLog.request_flush, log.AuditLog.estimate_flush_time
    log.AuditLog.request_flush = lambda audit, is_urgent=False: request_flush(audit)
    log.AuditLog.estimate_flush_time = lambda audit, is_urgent: estimate_flush_time(audit, False)


def skip_node_audit_wait() -> None:
    """A node sends hits before their record is durable, so a crash can lose the record of a disclosure."""
    log.AuditLog.call_after_flush = lambda audit, mark, timeout_s, callback: callback()
    log.AuditLog.is_durable = lambda audit, mark: True


def delay_audit_copies(delay_s: float) -> None:
    """Blocks share a message, so a lost machine loses `delay_s` of records (journal/audit-block-cost.md)."""
    send_block, check_copies, blocks = copying.AuditCopier._send_block, copying.AuditCopier._check_copies, []

    def send_blocks(copier) -> None:
        while blocks:
            send_block(copier, blocks.pop(0))

    def hold_block(copier, block) -> None:
        if not blocks:
            asyncio.get_running_loop().call_later(delay_s, send_blocks, copier)
        blocks.append(block)

    async def send_and_check(copier) -> None:
        send_blocks(copier)
        await check_copies(copier)

    copying.AuditCopier._send_block, copying.AuditCopier._check_copies = hold_block, send_and_check


def skip_audit_copies() -> None:
    copying.AuditCopier.__init__ = lambda *arguments: None


def set_sync_time(duration_s: float) -> None:
    """Not an alternative: it emulates a disk with a constant time per fdatasync, which saves nothing."""
    os.fdatasync = lambda descriptor: time.sleep(duration_s)


def hedge_running_scans() -> None:
    """Hedge after a multiple of the typical service time, whatever the scan's CPU time."""
    del SiteSearch.compute_hedge_delay, SiteSearch.compute_useful_hedge_time


def read_rows_separately() -> None:
    """Every read by row has a job of its own (journal/grouped-reads.md)."""
    row_reads.MAX_SHARED_REQUEST_ROWS = -1
