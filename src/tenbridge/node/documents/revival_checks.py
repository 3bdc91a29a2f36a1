"""Collects the report of every running gateway before a reopening, because each has its own copy."""

import asyncio

from tenbridge.clock import read_clock
from tenbridge.errors import UnavailableError
from tenbridge.node.state.shards import LocalShards
from tenbridge.protocol.data_loss import POSITION_WAIT_S
from tenbridge.protocol.method import Identity
from tenbridge.protocol.removals import (
    CHECK_TIMEOUT_S,
    EXCHANGE_REVIVAL_CHECKS,
    RUN_REVIVAL_CHECK,
    CheckResult,
    RevivalCheck,
    RevivalReport,
    merge_reports,
)
from tenbridge.transport.network import Network

POLL_INTERVAL_S = 0.05
# A running gateway reports its positions more often than this.
GATEWAY_TIMEOUT_S = POSITION_WAIT_S + 2.0


class RevivalCheckService:
    def __init__(self, network: Network, shards: LocalShards) -> None:
        self._shards = shards
        # Each running check with its reports by gateway.
        self._checks: dict[str, tuple[RevivalCheck, dict[str, RevivalReport]]] = {}
        network.register(RUN_REVIVAL_CHECK, self._run_check)
        network.register(EXCHANGE_REVIVAL_CHECKS, self._exchange_checks)

    async def _run_check(self, caller: Identity, check: RevivalCheck) -> RevivalReport:
        replica, deadline = self._shards.get_replica(0), read_clock() + CHECK_TIMEOUT_S
        _, reports = entry = self._checks.setdefault(check.check_id, (check, {}))
        try:
            while names := sorted({caller.name, *self._list_running_gateways()} - reports.keys()):
                replica.require_leadership()
                if not replica.state.control.access.policy.closed_reason:
                    return RevivalReport()
                if read_clock() > deadline:
                    raise UnavailableError(
                        f"gateways={names} have not compared their copies of the deletes with the shards; "
                        "their logs have the cause. Stop them, or pass --accept-revived"
                    )
                # A concurrent attempt of this call may have ended.
                self._checks[check.check_id] = entry
                await asyncio.sleep(POLL_INTERVAL_S)
        finally:
            self._checks.pop(check.check_id, None)
        return merge_reports(reports.values(), max(each.item_count for each in reports.values()))

    async def _exchange_checks(self, caller: Identity, result: CheckResult) -> list[RevivalCheck]:
        self._shards.get_replica(0).require_leadership()
        if result.report is not None and result.check_id in self._checks:
            self._checks[result.check_id][1][caller.name] = result.report
        return [check for check, reports in self._checks.values() if caller.name not in reports]

    def _list_running_gateways(self) -> list[str]:
        """A gateway of release 0.2.0 names no shard count, and has no copy."""
        min_time, reports = read_clock() - GATEWAY_TIMEOUT_S, self._shards.gateway_reports.items()
        return [name for name, (time, report) in reports if time > min_time and report.shard_count]
