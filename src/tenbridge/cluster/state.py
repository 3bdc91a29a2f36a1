"""`cluster.json`: how clients and tests find a local cluster."""

from pathlib import Path

import msgspec
from msgspec import Struct

from tenbridge.cluster.descriptions import Role
from tenbridge.errors import ConfigurationError

STATE_FILE = "cluster.json"


class CoordinatorAccess(Struct, frozen=True):
    urls: list[str]
    token: str


class SiteAccess(Struct, frozen=True):
    name: str
    gateway_urls: list[str]
    tokens: dict[str, str]


class ProcessRecord(Struct, frozen=True):
    """The latest start of a process. `pid` leads a process group, and stays listed after the exit."""

    name: str
    role: Role
    site: str | None
    pid: int
    data_directory: str
    shards: list[int]
    addresses: list[str]
    kit_directory: str
    log_file: str


class ClusterState(Struct):
    ca_file: str
    consortium_file: str
    coordinator: CoordinatorAccess
    sites: list[SiteAccess]
    processes: list[ProcessRecord]

    def get_site(self, name: str | None = None) -> SiteAccess:
        """Return the site `name`, by default the first."""
        for site in self.sites:
            if name in (site.name, None):
                return site
        raise ConfigurationError(f"site={name!r} is not one of {self.sites[0].name} to {self.sites[-1].name}")


def load_cluster_state(directory: Path) -> ClusterState:
    try:
        return msgspec.json.decode((directory / STATE_FILE).read_bytes(), type=ClusterState)
    except (OSError, msgspec.DecodeError) as error:
        raise ConfigurationError(f"directory={directory} holds no cluster: {error}") from error
