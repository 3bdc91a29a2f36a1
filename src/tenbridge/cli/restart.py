"""Rolling restarts: `tenbridge rolling-restart` for a bank's hosts, and `tenbridge cluster restart`."""

from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from tenbridge.cli.cluster import ClusterDirectory
from tenbridge.cli.output import print_diagnostic, print_text
from tenbridge.cli.provision import DescriptionFile, ProvisioningDirectory

if TYPE_CHECKING:
    from tenbridge.cluster.descriptions import ProcessDescription, SiteDescription

HealthTimeout = Annotated[
    float, typer.Option("--timeout", min=0, help="Seconds to wait for the site's health at each step.")
]


def restart_deployed_site(
    description: DescriptionFile,
    directory: ProvisioningDirectory,
    command: Annotated[
        str, typer.Option(help="Restarts one process; {name} and {host} are replaced. No shell is used.")
    ] = "ssh {host} sudo systemctl restart tenbridge-{name}",
    timeout_s: HealthTimeout = 600,
) -> None:
    """Restart a bank's processes one at a time, while it keeps serving."""
    from tenbridge.cluster.descriptions import SiteDescription
    from tenbridge.cluster.organisation import OrganisationDirectory
    from tenbridge.cluster.rolling_restart import run_restart_command
    from tenbridge.config import load_config

    site, organisation = load_config(description, SiteDescription), OrganisationDirectory(directory)
    token = organisation.load_tokens().secrets["admin"]
    _restart_site(site, token, organisation.ca_file, partial(run_restart_command, command), timeout_s)


def restart_local_cluster(
    directory: ClusterDirectory,
    site_name: Annotated[str | None, typer.Option("--site", help="Restart only this site.")] = None,
    timeout_s: HealthTimeout = 600,
) -> None:
    """Restart the nodes, gateways and coordinators one at a time, while the cluster keeps serving."""
    from tenbridge.cluster.launcher import Launcher
    from tenbridge.cluster.state import load_cluster_state

    launcher, state = Launcher(directory), load_cluster_state(directory)
    layout = launcher.load_layout()

    def restart_process(process: "ProcessDescription") -> None:
        launcher.stop_processes([process.name])
        launcher.start_process(process.name, timeout_s)

    descriptions = {site.name: site for site in layout.sites}
    for access in state.sites if site_name is None else [state.get_site(site_name)]:
        site = descriptions[access.name]
        _restart_site(site, access.tokens["admin"], Path(state.ca_file), restart_process, timeout_s)
    for coordinator in layout.operator.coordinators if site_name is None else ():
        restart_process(coordinator)
        print_text(f"{coordinator.name} is restarted.")


def _restart_site(
    site: "SiteDescription",
    token: str,
    ca_file: Path,
    restart_process: Callable[["ProcessDescription"], None],
    timeout_s: float,
) -> None:
    from tenbridge.cluster.rolling_restart import list_interruptions, restart_site

    for interruption in list_interruptions(site):
        print_diagnostic(f"warning: {interruption}")
    for name in restart_site(site, token, ca_file, restart_process, timeout_s):
        print_text(f"{name} is restarted, and {site.name} is healthy.")
