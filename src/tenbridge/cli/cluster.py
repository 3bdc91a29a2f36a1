"""`tenbridge cluster`: a whole consortium on this machine."""

from pathlib import Path
from typing import Annotated

import typer

from tenbridge.cli.output import print_table, print_text
from tenbridge.errors import ConfigurationError

app = typer.Typer(help="Run a whole consortium on this machine.", no_args_is_help=True)

ClusterDirectory = Annotated[
    Path, typer.Option("--directory", envvar="TENBRIDGE_DIRECTORY", help="Holds all files of the cluster.")
]
SettingOptions = Annotated[
    list[str] | None, typer.Option("--set", metavar="KEY=VALUE", help="A consortium setting. Repeatable.")
]
StartTimeout = Annotated[float, typer.Option("--timeout", min=0, help="Seconds to wait.")]


def parse_settings(assignments: list[str] | None) -> dict[str, str]:
    settings = {}
    for assignment in assignments or ():
        key, separator, value = assignment.partition("=")
        if not separator:
            raise ConfigurationError(f"--set {assignment!r}: expected KEY=VALUE")
        settings[key.strip()] = value.strip()
    return settings


def _parse_gateway_counts(text: str) -> int | tuple[int, ...]:
    try:
        counts = tuple(map(int, text.split(",")))
    except ValueError as error:
        raise ConfigurationError(
            f"--gateways-per-site {text!r}: expected a count, or counts like 3,2,1"
        ) from error
    return counts[0] if len(counts) == 1 else counts


@app.command("up")
def start_cluster(
    directory: ClusterDirectory,
    sites: Annotated[int | None, typer.Option(help="Number of sites.", show_default="3")] = None,
    shards: Annotated[int | None, typer.Option(help="Shards per site.", show_default="8")] = None,
    replicas: Annotated[int | None, typer.Option(help="Replicas per shard.", show_default="3")] = None,
    nodes_per_site: Annotated[int | None, typer.Option(help="Nodes per site.", show_default="3")] = None,
    spares_per_site: Annotated[
        int | None,
        typer.Option(help="Further nodes per site, which take over from dead ones.", show_default="0"),
    ] = None,
    gateways_per_site: Annotated[
        str | None,
        typer.Option(metavar="N[,N...]", help="Gateways per site; the last count repeats.", show_default="1"),
    ] = None,
    coordinators: Annotated[
        int | None, typer.Option(help="Number of coordinators.", show_default="1")
    ] = None,
    registry: Annotated[
        str | None, typer.Option(metavar="sqlite|etcd", help="Default: etcd with several coordinators.")
    ] = None,
    settings: SettingOptions = None,
    timeout_s: StartTimeout = 600,
) -> None:
    """Provision and start a cluster, or start the stopped processes of an existing one."""
    from tenbridge.cluster.launcher import Launcher

    options = {
        "sites": sites,
        "shards": shards,
        "replicas": replicas,
        "nodes_per_site": nodes_per_site,
        "spares_per_site": spares_per_site,
        "gateways_per_site": None if gateways_per_site is None else _parse_gateway_counts(gateways_per_site),
        "coordinators": coordinators,
        "registry": registry,
    }
    topology = {key: value for key, value in options.items() if value is not None}
    launcher = Launcher(directory)
    state = launcher.start_cluster(topology, parse_settings(settings), timeout_s)
    rows = [(site.name, " ".join(site.gateway_urls)) for site in state.sites]
    print_table(("member", "url"), [*rows, ("coordinator", " ".join(state.coordinator.urls))])
    print_text(f"{len(state.processes)} processes are running. Tokens: {launcher.directory / 'cluster.json'}")


@app.command("start")
def start_process(
    directory: ClusterDirectory,
    name: Annotated[str, typer.Argument(help="A process name, such as site-00-node-1.")],
    timeout_s: StartTimeout = 600,
) -> None:
    """Start one stopped process on its former ports."""
    from tenbridge.cluster.launcher import Launcher

    Launcher(directory).start_process(name, timeout_s)
    print_text(f"{name} is listening.")


@app.command("down")
def stop_cluster(directory: ClusterDirectory) -> None:
    """Stop all processes, paused ones included. The data stays."""
    from tenbridge.cluster.launcher import Launcher

    Launcher(directory).stop_processes()
    print_text("All processes have stopped.")
