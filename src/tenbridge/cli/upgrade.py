"""`tenbridge upgrade`."""

from typing import TYPE_CHECKING, Annotated

import typer

from tenbridge.cli.connection import Connection, JsonFlag, add_connection_options
from tenbridge.cli.output import print_json, print_table, print_text

if TYPE_CHECKING:
    from tenbridge.protocol.upgrade_api import UpgradeStatus

app = typer.Typer(help="Show and finalise a rolling upgrade.", no_args_is_help=True)

CoordinatorFlag = Annotated[
    bool, typer.Option("--coordinator", help="Ask the coordinator, about the consortium's level.")
]


@app.command("status")
@add_connection_options
def show_upgrade_status(
    connection: Connection, uses_coordinator: CoordinatorFlag = False, as_json: JsonFlag = False
) -> None:
    """Show the feature level, each process's release, and what blocks the next level."""
    with connection.open_coordinator() if uses_coordinator else connection.open_gateway("admin") as client:
        _print_status(client.get_upgrade_status(), as_json)


@app.command("finalize")
@add_connection_options
def finalize_upgrade(
    connection: Connection, uses_coordinator: CoordinatorFlag = False, as_json: JsonFlag = False
) -> None:
    """Raise the site's feature level once all its processes support it. This rules out a downgrade."""
    with connection.open_coordinator() if uses_coordinator else connection.open_gateway("admin") as client:
        _print_status(client.finalize_upgrade(), as_json)


def _print_status(status: "UpgradeStatus", as_json: bool) -> None:
    if as_json:
        print_json(status)
        return
    rows = [(each.name, each.software_version, each.supported_feature_level) for each in status.participants]
    print_table(("name", "release", "supported level"), rows)
    print_text(f"\nFeature level {status.feature_level} is finalised.")
    if status.hidden_document_count:
        print_text(
            f"Documents made private for their true metadata.private: {status.hidden_document_count:,}."
        )
    for blocker in status.blockers:
        print_text(f"Level {status.target_level} waits because {blocker}.")
    if status.target_level > status.feature_level and not status.blockers:
        print_text(f"Level {status.target_level} is ready for `tenbridge upgrade finalize`.")
