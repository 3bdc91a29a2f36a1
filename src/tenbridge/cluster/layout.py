"""The processes and files of a local cluster, provisioned like separate organisations."""

from collections.abc import Iterator
from pathlib import Path
from typing import Annotated, Literal, NamedTuple

import msgspec
from msgspec import Meta

from tenbridge.cluster.descriptions import (
    CoordinatorDescription,
    EtcdDescription,
    GatewayDescription,
    NodeDescription,
    OperatorDescription,
    ProcessDescription,
    SiteDescription,
)
from tenbridge.cluster.organisation import (
    CA_FILE,
    CONSORTIUM_FILE,
    ENTRY_FILE,
    PUBLIC_MODE,
    OrganisationDirectory,
)
from tenbridge.cluster.ports import LOOPBACK_HOST, PortReservation
from tenbridge.cluster.provisioning import (
    OPERATOR_TOKEN_ROLE,
    assemble_consortium,
    provision_operator,
    provision_site,
)
from tenbridge.cluster.state import ClusterState, CoordinatorAccess, ProcessRecord, SiteAccess
from tenbridge.config import OPERATOR, Section, Settings, SiteEntry, encode_config, load_config, split_address
from tenbridge.errors import ConfigurationError
from tenbridge.files import write_atomically
from tenbridge.protocol.placement import MOVABLE_REPLICA_COUNT

_GatewayCount = Annotated[int, Meta(ge=1, le=32)]


class Topology(Section, frozen=True, kw_only=True):
    """The options of `tenbridge cluster up`. Without `registry`, several coordinators imply etcd."""

    sites: Annotated[int, Meta(ge=1, le=100)] = 3
    shards: Annotated[int, Meta(ge=1, le=64)] = 8
    replicas: Annotated[int, Meta(ge=1, le=3)] = 3
    nodes_per_site: Annotated[int, Meta(ge=1, le=24)] = 3
    spares_per_site: Annotated[int, Meta(ge=0, le=24)] = 0
    gateways_per_site: _GatewayCount | Annotated[tuple[_GatewayCount, ...], Meta(min_length=1)] = 1
    coordinators: Annotated[int, Meta(ge=1, le=5)] = 1
    registry: Literal["sqlite", "etcd"] | None = None

    def __post_init__(self) -> None:
        if self.registry is None:
            msgspec.structs.force_setattr(self, "registry", "etcd" if self.coordinators > 1 else "sqlite")
        if self.registry == "sqlite" and self.coordinators > 1:
            raise ValueError(f"coordinators={self.coordinators} cannot share registry=sqlite; use etcd")
        if self.spares_per_site and self.replicas != MOVABLE_REPLICA_COUNT:
            raise ValueError(f"spares_per_site={self.spares_per_site} needs replicas={MOVABLE_REPLICA_COUNT}")
        if not self.replicas <= self.nodes_per_site <= self.shards * self.replicas:
            raise ValueError(
                f"nodes_per_site={self.nodes_per_site} must be between replicas={self.replicas} "
                f"and shards * replicas={self.shards * self.replicas}"
            )

    def get_gateway_count(self, site_index: int) -> int:
        """The last of several counts applies to all further sites."""
        counts = self.gateways_per_site
        return counts if isinstance(counts, int) else counts[min(site_index, len(counts) - 1)]

    @property
    def etcd_member_count(self) -> int:
        if self.registry == "sqlite":
            return 0
        return 3 if self.coordinators > 1 else 1


class LocalProcess(NamedTuple):
    description: ProcessDescription
    organisation: SiteDescription | OperatorDescription
    log_file: Path

    @property
    def name(self) -> str:
        return self.description.name

    @property
    def kit_directory(self) -> Path:
        return self.organisation.kit_directory / self.name

    @property
    def data_directory(self) -> Path:
        return self.organisation.data_directory / self.name

    @property
    def ports(self) -> list[int]:
        return [split_address(address)[1] for address in self.description.addresses]

    def read_shards(self) -> list[int]:
        """Return the shards as of the provisioning or the last resize."""
        if self.description.role != "node":
            return []
        entry = load_config(self.kit_directory / ENTRY_FILE, SiteEntry)
        return [shard for node in entry.nodes if node.name == self.name for shard in node.shards]

    def create_record(self, pid: int) -> ProcessRecord:
        return ProcessRecord(
            name=self.name,
            role=self.description.role,
            site=None if self.organisation.name == OPERATOR else self.organisation.name,
            pid=pid,
            data_directory=str(self.data_directory),
            shards=self.read_shards(),
            addresses=list(self.description.addresses),
            kit_directory=str(self.kit_directory),
            log_file=str(self.log_file),
        )


class Layout(Section, frozen=True, kw_only=True):
    """`topology` is that of the cluster's creation. A resize changes the nodes in `sites`."""

    directory: Path
    topology: Topology
    operator: OperatorDescription
    sites: tuple[SiteDescription, ...]

    def list_processes(self) -> list[LocalProcess]:
        """Return all processes in start order."""
        organisations: list[SiteDescription | OperatorDescription] = [self.operator, *self.sites]
        processes = [
            LocalProcess(process, organisation, self._get_log_file(process))
            for organisation in organisations
            for process in organisation.processes
        ]
        start_order = ("etcd", "node", "coordinator", "gateway")
        return sorted(processes, key=lambda process: start_order.index(process.description.role))

    def get_process(self, name: str) -> LocalProcess:
        for process in self.list_processes():
            if process.name == name:
                return process
        raise ConfigurationError(f"name={name!r} is not a process of the cluster in {self.directory}")

    def get_site(self, name: str) -> SiteDescription:
        return next(site for site in self.sites if site.name == name)

    def get_organisation_directory(self, organisation: str) -> OrganisationDirectory:
        return _get_organisation_directory(self.directory, organisation)

    def provision_cluster(self, settings: Settings) -> ClusterState:
        """Write all credentials and configuration files. All kits share one consortium file."""
        consortium_file = self.directory / CONSORTIUM_FILE
        operator_directory = _get_organisation_directory(self.directory, OPERATOR)
        operator_entry = provision_operator(self.operator, operator_directory, consortium_file)
        site_entries, sites = [], []
        for site in self.sites:
            site_directory = _get_organisation_directory(self.directory, site.name)
            site_entries.append(provision_site(site, site_directory, consortium_file))
            gateway_urls = [gateway.url for gateway in site.gateways]
            sites.append(SiteAccess(site.name, gateway_urls, site_directory.load_tokens().secrets))
        consortium = assemble_consortium(operator_entry, site_entries, settings)
        write_atomically(consortium_file, encode_config(consortium), PUBLIC_MODE)
        bundle = consortium.ca_certificate + "".join(site.ca_certificate for site in site_entries)
        write_atomically(self.directory / CA_FILE, bundle.encode(), PUBLIC_MODE)
        coordinator = CoordinatorAccess(
            urls=[coordinator.url for coordinator in self.operator.coordinators],
            token=operator_directory.load_tokens().secrets[OPERATOR_TOKEN_ROLE],
        )
        return ClusterState(str(self.directory / CA_FILE), str(consortium_file), coordinator, sites, [])

    def _get_log_file(self, process: ProcessDescription) -> Path:
        return self.directory / "logs" / f"{process.name}.log"


def create_layout(directory: Path, topology: Topology, reservation: PortReservation) -> Layout:
    port_count = sum(
        topology.nodes_per_site + topology.spares_per_site + topology.get_gateway_count(index)
        for index in range(topology.sites)
    )
    port_count += 2 * (topology.coordinators + topology.etcd_member_count)
    addresses = (f"{LOOPBACK_HOST}:{port}" for port in reservation.allocate_ports(port_count))
    operator = OperatorDescription(
        kit_directory=_get_organisation_directory(directory, OPERATOR).kits_directory,
        data_directory=directory / "data",
        coordinators=tuple(
            CoordinatorDescription(
                name=f"coordinator-{index}", address=next(addresses), https_address=next(addresses)
            )
            for index in range(topology.coordinators)
        ),
        etcd=tuple(
            EtcdDescription(name=f"etcd-{index}", address=next(addresses), peer_address=next(addresses))
            for index in range(topology.etcd_member_count)
        ),
    )
    sites = (_describe_site(directory, index, topology, addresses) for index in range(topology.sites))
    return Layout(directory=directory, topology=topology, operator=operator, sites=tuple(sites))


def _describe_site(
    directory: Path, site_index: int, topology: Topology, addresses: Iterator[str]
) -> SiteDescription:
    name = f"site-{site_index:02}"
    return SiteDescription(
        name=name,
        kit_directory=_get_organisation_directory(directory, name).kits_directory,
        data_directory=directory / "data",
        shard_count=topology.shards,
        replica_count=topology.replicas,
        nodes=tuple(
            NodeDescription(name=f"{name}-node-{index}", address=next(addresses))
            for index in range(topology.nodes_per_site + topology.spares_per_site)
        ),
        spare_count=topology.spares_per_site,
        gateways=tuple(
            GatewayDescription(name=f"{name}-gateway-{index}", address=next(addresses))
            for index in range(topology.get_gateway_count(site_index))
        ),
    )


def _get_organisation_directory(directory: Path, organisation: str) -> OrganisationDirectory:
    return OrganisationDirectory(directory / "organisations" / organisation)
