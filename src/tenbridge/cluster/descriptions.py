"""What an organisation writes to provision itself: its processes, their addresses and their paths."""

from pathlib import Path
from typing import Annotated, ClassVar, Literal

from msgspec import Meta

from tenbridge.config import OPERATOR, Address, Name, Section, split_address
from tenbridge.protocol.placement import MOVABLE_REPLICA_COUNT

Role = Literal["node", "gateway", "coordinator", "etcd"]


class ProcessDescription(Section, frozen=True, kw_only=True):
    """Others connect to `address`. The process binds `listen_host`, by default the host of `address`."""

    role: ClassVar[Role]

    name: Name
    address: Address
    listen_host: str | None = None

    @property
    def addresses(self) -> tuple[str, ...]:
        return (self.address,)

    def get_listen_address(self, address: str) -> str:
        if self.listen_host is None:
            return address
        host = f"[{self.listen_host}]" if ":" in self.listen_host else self.listen_host
        return f"{host}:{split_address(address)[1]}"


class NodeDescription(ProcessDescription, frozen=True, kw_only=True):
    role = "node"


class GatewayDescription(ProcessDescription, frozen=True, kw_only=True):
    role = "gateway"

    @property
    def url(self) -> str:
        return f"https://{self.address}"


class CoordinatorDescription(ProcessDescription, frozen=True, kw_only=True):
    """Sites connect to `address`, and the operator's API clients to `https_address`."""

    role = "coordinator"

    https_address: Address

    @property
    def addresses(self) -> tuple[str, ...]:
        return (self.address, self.https_address)

    @property
    def url(self) -> str:
        return f"https://{self.https_address}"


class EtcdDescription(ProcessDescription, frozen=True, kw_only=True):
    """Coordinators connect to `address`, and the other etcd members to `peer_address`."""

    role = "etcd"

    peer_address: Address

    @property
    def addresses(self) -> tuple[str, ...]:
        return (self.address, self.peer_address)

    @property
    def url(self) -> str:
        return f"https://{self.address}"

    @property
    def peer_url(self) -> str:
        return f"https://{self.peer_address}"


class OrganisationDescription(Section, frozen=True, kw_only=True):
    """Paths on the hosts. A process has `kit_directory/NAME` and `data_directory/NAME`."""

    kit_directory: Path = Path("/etc/tenbridge")
    data_directory: Path = Path("/var/lib/tenbridge")
    executable: Path = Path("/opt/tenbridge/bin/tenbridge")
    user: Annotated[str, Meta(pattern=r"^[A-Za-z_][A-Za-z0-9_-]*$")] = "tenbridge"


class SiteDescription(OrganisationDescription, frozen=True, kw_only=True):
    """`spare_count` of the `nodes` hold no replica. At first they are the last ones."""

    name: Name
    shard_count: Annotated[int, Meta(ge=1, le=64)] = 8
    replica_count: Annotated[int, Meta(ge=1, le=3)] = 3
    nodes: Annotated[tuple[NodeDescription, ...], Meta(min_length=1)]
    spare_count: Annotated[int, Meta(ge=0)] = 0
    gateways: Annotated[tuple[GatewayDescription, ...], Meta(min_length=1)]
    train: bool | None = None
    excluded_terms: tuple[str, ...] | None = None

    @property
    def processes(self) -> tuple[ProcessDescription, ...]:
        return (*self.nodes, *self.gateways)

    def __post_init__(self) -> None:
        if self.name == OPERATOR:
            raise ValueError(f"name={self.name!r} is reserved for the operator")
        if self.spare_count and self.replica_count != MOVABLE_REPLICA_COUNT:
            raise ValueError(f"spare_count={self.spare_count} needs replica_count={MOVABLE_REPLICA_COUNT}")


class OperatorDescription(OrganisationDescription, frozen=True, kw_only=True):
    """Without `etcd` members, the only coordinator keeps its registry in SQLite."""

    name: ClassVar[str] = OPERATOR

    coordinators: Annotated[tuple[CoordinatorDescription, ...], Meta(min_length=1)]
    etcd: tuple[EtcdDescription, ...] = ()

    @property
    def processes(self) -> tuple[ProcessDescription, ...]:
        return (*self.etcd, *self.coordinators)

    def __post_init__(self) -> None:
        if len(self.coordinators) > 1 and not self.etcd:
            raise ValueError(f"coordinators={len(self.coordinators)} need etcd as their shared registry")
