"""The `tenbridge` command. Commands import what they need when they run, which keeps start-up fast."""

import atexit
import gc
import signal
import sys
from typing import Annotated

import typer

from tenbridge.cli import (
    access_requests,
    audit,
    backup,
    cluster,
    documents,
    erasure,
    feedback,
    load,
    models,
    policy,
    provision,
    replacement,
    resize,
    restart,
    search,
    servers,
    status,
    tokens,
    upgrade,
    watches,
)
from tenbridge.cli.output import configure_stdout, print_diagnostic, print_text
from tenbridge.errors import TenbridgeError

app = typer.Typer(
    help="Federated search across sites that keep their documents.",
    no_args_is_help=True,
    add_completion=False,
    pretty_exceptions_enable=False,
    rich_markup_mode=None,
)
for module in (load, search, feedback, documents, erasure, status, models, servers):
    app.add_typer(module.app)
app.add_typer(access_requests.app, name="access")
app.add_typer(watches.app, name="watch")
app.add_typer(backup.app, name="backup")
cluster.app.add_typer(backup.cluster_app)
cluster.app.add_typer(replacement.cluster_app)
provision.app.add_typer(replacement.provision_app)
cluster.app.add_typer(resize.cluster_app)
provision.app.add_typer(resize.provision_app)
app.add_typer(cluster.app, name="cluster")
app.add_typer(policy.app, name="policy")
app.add_typer(tokens.app, name="token")
app.add_typer(upgrade.app, name="upgrade")
app.add_typer(audit.app, name="audit")
app.add_typer(provision.app, name="provision")
cluster.app.command("restart")(restart.restart_local_cluster)
app.command("rolling-restart")(restart.restart_deployed_site)
app.command("preflight")(provision.run_preflight)


def _print_version(is_requested: bool) -> None:
    if is_requested:
        from importlib.metadata import version

        print_text(f"tenbridge {version('tenbridge')}")
        raise typer.Exit


@app.callback()
def parse_global_options(
    version: Annotated[
        bool, typer.Option("--version", callback=_print_version, help="Print the version.")
    ] = False,
) -> None:
    pass


@app.command("demo")
def run_demo() -> None:
    """Run and check a small consortium, end to end."""
    from tenbridge.cli import demo

    demo.run_demo()


def _reduce_process_overhead() -> None:
    """Most of a short command's time is imports and their disposal (journal/command-start-up.md)."""
    # httpx imports its own optional command line, with click and pygments, unless that import fails.
    sys.modules.setdefault("httpx._main", None)  # type: ignore[arg-type]
    # The interpreter's final garbage collections skip frozen objects.
    atexit.register(gc.freeze)


def main() -> None:
    _reduce_process_overhead()
    configure_stdout()
    # These signals unwind like Ctrl-C, so that a command stops the processes it has started.
    for signal_number in (signal.SIGTERM, signal.SIGHUP):
        if signal.getsignal(signal_number) == signal.SIG_DFL:
            signal.signal(signal_number, lambda number, _: sys.exit(128 + number))
    try:
        app(prog_name="tenbridge")
    except (TenbridgeError, OSError) as error:
        print_diagnostic(f"error: {error}")
        sys.exit(1)
