"""Commands that add and remove a site's nodes."""

import math
import time
from typing import TYPE_CHECKING, Annotated

import typer

from tenbridge.cli.cluster import ClusterDirectory, StartTimeout
from tenbridge.cli.output import print_diagnostic, print_table, print_text
from tenbridge.cli.provision import DescriptionFile, ProvisioningDirectory
from tenbridge.cli.status import describe_moves

if TYPE_CHECKING:
    from tenbridge.protocol.placement import PlacementStatus

cluster_app = typer.Typer()
provision_app = typer.Typer()

DEFAULT_TIMEOUT_S = 86_400
PROGRESS_INTERVAL_S = 5.0


class _ProgressPrinter:
    def __init__(self) -> None:
        self._print_time = -math.inf

    def __call__(self, placement: "PlacementStatus") -> None:
        if time.monotonic() - self._print_time >= PROGRESS_INTERVAL_S:
            self._print_time = time.monotonic()
            print_diagnostic(describe_moves(placement))


def _print_nodes(placement: "PlacementStatus") -> None:
    rows = [(node.name, " ".join(map(str, node.shards)) or "spare") for node in placement.nodes]
    print_table(("node", "shards"), rows)


@cluster_app.command("resize")
def resize_local_site(
    directory: ClusterDirectory,
    site: Annotated[str, typer.Option(help="The site's name.")],
    nodes: Annotated[
        int, typer.Option(min=1, max=192, help="Nodes with replicas. The spares are additional.")
    ],
    timeout_s: StartTimeout = DEFAULT_TIMEOUT_S,
) -> None:
    """Add or remove nodes while the site serves, and wait until the replicas have moved."""
    from tenbridge.cluster import resizing
    from tenbridge.cluster.launcher import Launcher

    _print_nodes(resizing.resize_local_site(Launcher(directory), site, nodes, timeout_s, _ProgressPrinter()))


@provision_app.command("resize")
def resize_deployed_site(
    description: DescriptionFile,
    directory: ProvisioningDirectory,
    timeout_s: StartTimeout = DEFAULT_TIMEOUT_S,
) -> None:
    """Move the replicas to the described nodes while the site serves. Creates the kits of new nodes."""
    from tenbridge.cluster import resizing
    from tenbridge.cluster.descriptions import SiteDescription
    from tenbridge.cluster.organisation import OrganisationDirectory
    from tenbridge.config import SiteEntry, load_config

    site, organisation = load_config(description, SiteDescription), OrganisationDirectory(directory)
    previous_names = [node.name for node in load_config(organisation.entry_file, SiteEntry).nodes]
    revision = resizing.start_resize(site, organisation)
    names = [node.name for node in site.nodes]
    for name in names:
        if name not in previous_names:
            print_diagnostic(f"Now install {organisation.kits_directory / name} on its host, and start it.")
    _print_nodes(resizing.finish_resize(site, organisation, revision, timeout_s, _ProgressPrinter()))
    if removed_names := [name for name in previous_names if name not in names]:
        print_text(f"Next: stop {', '.join(removed_names)}, archive their audit logs and wipe their disks.")
    print_text(
        "Copy each kit's entry.toml to its host. No restart is needed, and no other member has to act."
    )
