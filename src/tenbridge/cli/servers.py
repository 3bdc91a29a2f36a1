"""Commands that run one server process in the foreground."""

from pathlib import Path
from typing import Annotated

import typer

app = typer.Typer()

ConfigFile = Annotated[Path, typer.Option("--config", help="The process's TOML configuration file.")]


@app.command("node")
def run_node(config_file: ConfigFile) -> None:
    """Run a node, which hosts shard replicas."""
    from tenbridge.node.main import run

    run(config_file)


@app.command("gateway")
def run_gateway(config_file: ConfigFile) -> None:
    """Run a gateway, which serves a site's HTTPS API."""
    from tenbridge.gateway.main import run

    run(config_file)


@app.command("coordinator")
def run_coordinator(config_file: ConfigFile) -> None:
    """Run a coordinator, which drives rounds and rollouts."""
    from tenbridge.coordinator.main import run

    run(config_file)
