"""What the rollout waits for, in words, and how often each site needs to be asked."""

from tenbridge.protocol.versions import ModelReference
from tenbridge.rollout.quorums import compute_activation_quorum
from tenbridge.rollout.state import RolloutState

FAST_POLL_INTERVAL_S = 0.2
SLOW_POLL_INTERVAL_S = 2.0
# Each poll wakes all nodes of its site, and all sites start and finish their builds at about the same time.
MAX_BUILD_POLLS_PER_S = 30


def list_blockers(state: RolloutState, now: float) -> list[str]:
    record = state.record
    blockers = []
    if not record.retirement_complete:
        waiting_sites = [site for site in record.members if not state.has_retired(site)]
        blockers.append(
            f"version {record.active.version} is released once {record.retirement_quorum} of "
            f"{len(record.members)} sites have retired its predecessor; "
            f"waiting for {', '.join(waiting_sites)}"
        )
    if record.building is not None:
        late_sites = [site for site in record.members if not state.is_ready(site, record.building, now)]
        blockers += [_describe_late_site(state, site, record.building, now) for site in late_sites]
        if late_sites:
            blockers.append(
                f"version {record.building.version} is ready at {len(record.members) - len(late_sites)} of "
                f"{len(record.members)} sites; {compute_activation_quorum(record)} suffice after "
                f"rollout_timeout_s, of which {_get_remaining_timeout(state, now):.0f} s remain"
            )
        blockers += [
            f"{site} refuses other members, so it does not count for the coverage"
            for site in list_refusing_sites(state, now)
        ]
    for site in state.sites:
        if site not in record.members:
            blockers.append(f"{_describe_late_site(state, site, record.active, now)} (not yet a member)")
    return blockers + _describe_recovering_sites(state, now)


def list_refusing_sites(state: RolloutState, now: float) -> list[str]:
    """Return the sites whose blocks keep an overdue cutover from leaving the late sites behind."""
    building = state.record.building
    if building is None or not state.may_omit_late_sites(now) or state.keeps_coverage(building, now):
        return []
    return [
        site
        for site, report in sorted(state.reports.items())
        if report.blocks_members or not report.serves_members
    ]


def _describe_recovering_sites(state: RolloutState, now: float) -> list[str]:
    reports = {site: report for site, report in state.reports.items() if report.is_fresh(now)}
    absent_sites = ", ".join(site for site in state.sites if site not in reports)
    return [
        f"{site} has lost state, and does not vote until it is repaired"
        + (f"; that may need {absent_sites}" if absent_sites else "")
        for site, report in sorted(reports.items())
        if report.is_recovering
    ]


def estimate_remaining_time(state: RolloutState, now: float) -> float | None:
    """Return the seconds until activation, or None when there is no build or too few estimates."""
    record = state.record
    if record.building is None:
        return None
    site_estimates = (_estimate_site(state, site, record.building, now) for site in record.members)
    estimates = sorted(estimate for estimate in site_estimates if estimate is not None)
    quorum = compute_activation_quorum(record)
    if len(estimates) < quorum:
        return None
    if list_refusing_sites(state, now):
        return estimates[-1] if len(estimates) == len(record.members) else None
    with_quorum_s = max(estimates[quorum - 1], _get_remaining_timeout(state, now))
    return min(with_quorum_s, estimates[-1]) if len(estimates) == len(record.members) else with_quorum_s


def select_poll_interval(state: RolloutState, site: str, now: float) -> float:
    """Poll quickly only when the site's next report may complete a cutover, as builds take hours."""
    record = state.record
    if not record.retirement_complete:
        return FAST_POLL_INTERVAL_S
    if record.building is None or state.is_ready(site, record.building, now):
        return SLOW_POLL_INTERVAL_S
    interval_s = (now - state.checkpoint.build_start_time) / 20
    if (remaining_s := _estimate_site(state, site, record.building, now)) is not None:
        interval_s = min(interval_s, remaining_s / 2)
    waiting_count = sum(not state.is_ready(member, record.building, now) for member in record.members)
    return min(
        max(interval_s, FAST_POLL_INTERVAL_S, waiting_count / MAX_BUILD_POLLS_PER_S), SLOW_POLL_INTERVAL_S
    )


def _get_remaining_timeout(state: RolloutState, now: float) -> float:
    return max(0.0, state.checkpoint.build_start_time + state.settings.rollout_timeout_s - now)


def _estimate_site(state: RolloutState, site: str, model: ModelReference, now: float) -> float | None:
    report = state.reports.get(site)
    build = report.get_build(model) if report and report.is_fresh(now) else None
    if build is None:
        return None
    return 0.0 if build.ready else build.estimated_remaining_s


def _describe_late_site(state: RolloutState, site: str, model: ModelReference, now: float) -> str:
    report = state.reports.get(site)
    if report is None or not report.is_fresh(now):
        return f"{site} is unreachable"
    build = report.get_build(model)
    if build is None:
        return f"{site} has not started to build version {model.version}"
    return "; ".join([f"{site} has built {build.fraction:.0%} of version {model.version}", *build.blockers])
