"""The calls by which processes report their releases, and raise feature levels."""

from typing import Annotated

from msgspec import Meta, Struct

from tenbridge.protocol.method import Caller, Empty, Method

_Level = Annotated[int, Meta(ge=1, le=127)]


class SoftwareReport(Struct, frozen=True):
    """`feature_level` is a level that the sender knows to be finalised. The recipient adopts it."""

    software_version: Annotated[str, Meta(max_length=128)]
    supported_level: _Level
    feature_level: _Level


class NodeSoftware(Struct, frozen=True):
    """`gateways` are the live ones. That list is complete only if the node `knows_all_gateways`."""

    report: SoftwareReport
    gateways: dict[str, SoftwareReport]
    knows_all_gateways: bool


class RaiseLevelRequest(Struct, frozen=True):
    shard: int
    level: _Level


REPORT_INTERVAL_S = 2.0
REPORT_TIMEOUT_S = 5.0

EXCHANGE_SITE_SOFTWARE = Method("exchange_site_software", SoftwareReport, NodeSoftware, Caller.OWN_GATEWAY)
EXCHANGE_COORDINATOR_SOFTWARE = Method(
    "exchange_coordinator_software", SoftwareReport, SoftwareReport, Caller.COORDINATOR
)
RAISE_SHARD_LEVEL = Method("raise_shard_level", RaiseLevelRequest, Empty, Caller.OWN_GATEWAY)
READ_SITE_LEVEL = Method("read_site_level", Empty, int, Caller.COORDINATOR)
