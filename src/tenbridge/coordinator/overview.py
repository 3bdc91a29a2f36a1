"""Describes the consortium to the members' gateways."""

from msgspec.structs import replace

from tenbridge.coordinator.service import CoordinatorService
from tenbridge.protocol.method import Empty, Identity
from tenbridge.protocol.overview import MAX_HISTORY_LENGTH, ConsortiumOverview


async def describe_consortium(service: CoordinatorService, caller: Identity, _: Empty) -> ConsortiumOverview:
    leader = await service.get_leader()
    status = await leader.get_status()
    models = leader.describe_models(status.active_version)
    round_numbers = sorted(leader.history.rounds, reverse=True)[:MAX_HISTORY_LENGTH]
    return ConsortiumOverview(
        active_version=status.active_version,
        building_version=status.building_version,
        estimated_remaining_s=status.estimated_remaining_s,
        next_round_time=status.next_round_time,
        sites=[
            replace(site, builds=[replace(build, blockers=[]) for build in site.builds])
            for site in status.sites
        ],
        models=models[::-1][:MAX_HISTORY_LENGTH],
        rounds=[leader.get_round(number) for number in round_numbers],
        refusing_sites=status.refusing_sites,
    )
