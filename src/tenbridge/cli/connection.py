"""The options by which commands find a gateway or a coordinator."""

import dataclasses
import inspect
import os
from collections.abc import Callable
from functools import wraps
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, NamedTuple

import typer

from tenbridge.errors import ConfigurationError

if TYPE_CHECKING:
    from tenbridge.client import Client, CoordinatorClient
    from tenbridge.cluster.state import ClusterState

JsonFlag = Annotated[bool, typer.Option("--json", help="Print JSON instead of text.")]

GATEWAY_PREFIX = "TENBRIDGE_"
COORDINATOR_PREFIX = "TENBRIDGE_COORDINATOR_"


class Endpoint(NamedTuple):
    urls: list[str]
    token: str
    ca_file: str | None


@dataclasses.dataclass(frozen=True)
class Connection:
    """Options win over environment variables, and TENBRIDGE_URL wins over TENBRIDGE_DIRECTORY."""

    directory: Annotated[Path | None, typer.Option(help="A local cluster. Env: TENBRIDGE_DIRECTORY.")] = None
    site: Annotated[str | None, typer.Option(help="The local cluster's site.", show_default="site-00")] = None
    url: Annotated[
        str | None, typer.Option(help="Comma-separated URLs. Env: TENBRIDGE_URL, TENBRIDGE_COORDINATOR_URL.")
    ] = None
    token: Annotated[
        str | None, typer.Option(help="Bearer token. Env: TENBRIDGE_TOKEN, TENBRIDGE_COORDINATOR_TOKEN.")
    ] = None
    ca_file: Annotated[
        str | None, typer.Option(help="Trust roots. Env: TENBRIDGE_CA_FILE, TENBRIDGE_COORDINATOR_CA_FILE.")
    ] = None

    def __post_init__(self) -> None:
        if self.url is not None and not _split_urls(self.url):
            raise ConfigurationError(f"--url {self.url!r} names no server: pass a URL, or omit the option")

    def load_local_cluster(self, prefix: str) -> "ClusterState | None":
        """Return the selected local cluster, or None when the servers are selected by URL."""
        from tenbridge.cluster.state import load_cluster_state

        if self.directory is not None:
            return load_cluster_state(self.directory)
        directory = os.environ.get("TENBRIDGE_DIRECTORY")
        if directory and not self.url and not os.environ.get(f"{prefix}URL"):
            return load_cluster_state(Path(directory))
        return None

    def open_gateway(self, role: str, **options: Any) -> "Client":
        """`role` selects the token of a local cluster."""
        from tenbridge.client import Client

        return Client(*self.get_gateway_endpoint(role), **options)

    def get_gateway_endpoint(self, role: str) -> Endpoint:
        if (cluster := self.load_local_cluster(GATEWAY_PREFIX)) is not None:
            site = cluster.get_site(self.site)
            defaults = Endpoint(site.gateway_urls, site.tokens[role], cluster.ca_file)
        elif self.site is not None:
            raise ConfigurationError(f"--site {self.site} needs --directory; a URL already selects its site")
        else:
            defaults = _read_environment(GATEWAY_PREFIX)
        return self._apply_options(defaults, GATEWAY_PREFIX)

    def identify_gateway(self) -> str:
        """Return a string that differs between sites, and between local clusters."""
        cluster = self.load_local_cluster(GATEWAY_PREFIX)
        urls = cluster.get_site(self.site).gateway_urls if cluster else _read_environment(GATEWAY_PREFIX).urls
        return ",".join(sorted(_split_urls(self.url or "") or urls))

    def open_coordinator(self, **options: Any) -> "CoordinatorClient":
        from tenbridge.client import CoordinatorClient

        if (cluster := self.load_local_cluster(COORDINATOR_PREFIX)) is not None:
            defaults = Endpoint(cluster.coordinator.urls, cluster.coordinator.token, cluster.ca_file)
        else:
            defaults = _read_environment(COORDINATOR_PREFIX)
        return CoordinatorClient(*self._apply_options(defaults, COORDINATOR_PREFIX), **options)

    def _apply_options(self, defaults: Endpoint, prefix: str) -> Endpoint:
        urls = _split_urls(self.url or "") or defaults.urls
        if not urls:
            raise ConfigurationError(f"no server is selected: pass --directory or --url, or set {prefix}URL")
        if not (token := (defaults.token if self.token is None else self.token).strip()):
            raise ConfigurationError(f"url={urls[0]} needs a token: pass --token or set {prefix}TOKEN")
        return Endpoint(urls, token, self.ca_file or defaults.ca_file)


def add_connection_options(command: Callable[..., None]) -> Callable[..., None]:
    """Replace the first parameter of `command`, a `Connection`, with the options that define it."""
    options = [
        inspect.Parameter(field.name, inspect.Parameter.KEYWORD_ONLY, default=None, annotation=field.type)
        for field in dataclasses.fields(Connection)
    ]

    @wraps(command)
    def run_command(**arguments: Any) -> None:
        command(Connection(**{option.name: arguments.pop(option.name) for option in options}), **arguments)

    parameters = [*list(inspect.signature(command).parameters.values())[1:], *options]
    vars(run_command)["__signature__"] = inspect.Signature(parameters)
    run_command.__annotations__ = {parameter.name: parameter.annotation for parameter in parameters}
    return run_command


def _read_environment(prefix: str) -> Endpoint:
    url, token, ca_file = (os.environ.get(prefix + name, "") for name in ("URL", "TOKEN", "CA_FILE"))
    return Endpoint(_split_urls(url), token, ca_file or None)


def _split_urls(text: str) -> list[str]:
    return text.replace(",", " ").split()
