"""Commands that replace a dead node."""

from typing import Annotated

import typer

from tenbridge.cli.cluster import ClusterDirectory, StartTimeout
from tenbridge.cli.output import print_text
from tenbridge.cli.provision import DescriptionFile, ProvisioningDirectory

cluster_app = typer.Typer()
provision_app = typer.Typer()

NodeName = Annotated[str, typer.Argument(help="The dead node's name.")]
AcceptDataLoss = Annotated[
    bool, typer.Option("--accept-data-loss", help="Go on although acknowledged writes may be lost.")
]


@cluster_app.command("replace")
def replace_local_node(
    name: NodeName,
    directory: ClusterDirectory,
    accept_data_loss: AcceptDataLoss = False,
    timeout_s: StartTimeout = 600,
) -> None:
    """Replace a dead node by an empty one, which copies its shards from its peers."""
    from tenbridge.cluster import replacement
    from tenbridge.cluster.launcher import Launcher

    replacement.replace_local_node(
        Launcher(directory), name, accept_data_loss=accept_data_loss, timeout_s=timeout_s
    )
    print_text(f"{name} is catching up. `tenbridge status` reports the site as healthy once it has.")


@provision_app.command("replace")
def replace_deployed_node(
    description: DescriptionFile,
    name: NodeName,
    directory: ProvisioningDirectory,
    accept_data_loss: AcceptDataLoss = False,
) -> None:
    """Create the kit of a dead node's replacement, at the address in the description."""
    from tenbridge.cluster import replacement
    from tenbridge.cluster.descriptions import SiteDescription
    from tenbridge.cluster.organisation import OrganisationDirectory
    from tenbridge.config import load_config

    organisation = OrganisationDirectory(directory)
    replacement.replace_deployed_node(
        load_config(description, SiteDescription), organisation, name, accept_data_loss=accept_data_loss
    )
    print_text(f"Next: install {organisation.kits_directory / name} on a host without data, and start it.")
    print_text("Then copy the other kits to their hosts and reload them, so that they refuse the former key.")
    print_text(f"Send {organisation.entry_file} to the operator, so that other members learn of the change.")
