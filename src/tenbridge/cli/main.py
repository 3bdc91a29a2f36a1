"""The `tenbridge` command. Commands import what they need when they run, which keeps start-up fast."""

import signal
import sys

import typer

from tenbridge.cli import cluster, servers
from tenbridge.cli.output import print_diagnostic
from tenbridge.errors import TenbridgeError

app = typer.Typer(
    help="Federated search across sites that keep their documents.",
    no_args_is_help=True,
    add_completion=False,
    pretty_exceptions_enable=False,
    rich_markup_mode=None,
)
app.add_typer(cluster.app, name="cluster")
app.add_typer(servers.app)


def main() -> None:
    # SIGTERM unwinds like Ctrl-C, so that a command stops the processes it has started.
    signal.signal(signal.SIGTERM, lambda signal_number, _: sys.exit(128 + signal_number))
    try:
        app(prog_name="tenbridge")
    except (TenbridgeError, OSError) as error:
        print_diagnostic(f"error: {error}")
        sys.exit(1)
