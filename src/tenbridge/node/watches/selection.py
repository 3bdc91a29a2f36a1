"""Decides when another gateway should replace a poller that answers, but cannot do all its work."""

import math
from collections.abc import Collection

from tenbridge.protocol.watches import Lane, LaneReport

MAX_FAILURE_S = 15.0
# A gateway that has had the same failure this recently would probably have it again, unless the target
# has answered since.
FAILURE_MEMORY_S = 900.0

# No site has this name.
_WEBHOOK = ""


class PollerFailures:
    """A *target* is a site or the webhook. While it is down for all gateways, each tries it only rarely."""

    def __init__(self) -> None:
        self._poller = ""
        self._delivered_sequence = 0
        # By target, since when the poller has failed to reach it.
        self._start_times: dict[str, float] = {}
        self._last_times: dict[tuple[str, str], float] = {}
        self._check_times: dict[Lane, float] = {}

    def record_reports(
        self,
        poller: str,
        reports: Collection[LaneReport],
        delivered_sequence: int,
        last_sequence: int,
        now: float,
    ) -> None:
        targets = {
            report.lane.site
            for report in reports
            if {report.failure, report.baseline_failure} & {"unreachable", "timeout"}
        }
        if self._delivered_sequence == delivered_sequence < last_sequence:
            targets.add(_WEBHOOK)
        reached_targets = {
            report.lane.site
            for report in reports
            if report.checked_at > self._check_times.get(report.lane, math.inf)
        }
        if delivered_sequence > self._delivered_sequence:
            reached_targets.add(_WEBHOOK)
        self._check_times |= {report.lane: report.checked_at for report in reports}
        self._last_times = {
            key: time for key, time in self._last_times.items() if key[1] not in reached_targets
        }
        start_times = self._start_times if poller == self._poller else {}
        self._poller, self._delivered_sequence = poller, delivered_sequence
        self._start_times = {target: start_times.get(target, now) for target in targets}
        self._last_times |= {(poller, target): now for target in self._list_lasting_failures(now)}

    def may_do_better(self, gateway: str, has_webhook: bool, now: float) -> bool:
        return any(
            now - self._last_times.get((gateway, target), -math.inf) > FAILURE_MEMORY_S
            for target in self._list_lasting_failures(now)
            if has_webhook or target != _WEBHOOK
        )

    def _list_lasting_failures(self, now: float) -> list[str]:
        return [target for target, time in self._start_times.items() if now - time >= MAX_FAILURE_S]
