"""Commands that back up and restore a site."""

import time
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from tenbridge.cli.cluster import ClusterDirectory, StartTimeout
from tenbridge.cli.connection import Connection, JsonFlag, add_connection_options
from tenbridge.cli.output import print_json, print_text
from tenbridge.cli.servers import ConfigFile
from tenbridge.errors import ConfigurationError
from tenbridge.files import require_replaceable_output, write_atomically

if TYPE_CHECKING:
    from tenbridge.protocol.backup import BackupSummary

app = typer.Typer(help="Back up and restore your site.", no_args_is_help=True)
cluster_app = typer.Typer()

_REOPEN_INSTRUCTION = (
    "The site refuses other members. Repeat every write, DELETE, private flag, policy change, withdrawal and "
    "token revocation since the backup, and then run `tenbridge policy reopen`."
)

BackupFile = Annotated[Path, typer.Argument(metavar="FILE")]
DiscardData = Annotated[
    bool, typer.Option("--discard-data", help="Replace documents that a node still holds.")
]
WithoutCoordinator = Annotated[
    bool,
    typer.Option(
        "--without-coordinator",
        help="Take the model versions from the backup. Safe only when the whole consortium is restored.",
    ),
]


@app.command("create")
@add_connection_options
def create_backup(connection: Connection, path: BackupFile, as_json: JsonFlag = False) -> None:
    """Write a backup of the running site. It holds all document text, unencrypted."""
    with connection.open_gateway("admin") as client:
        _print_summary(client.create_backup(path), as_json)


@app.command("verify")
def verify_backup(path: BackupFile, as_json: JsonFlag = False) -> None:
    """Check that a backup is complete and intact."""
    from tenbridge.protocol import backup

    with path.open("rb") as file:
        _print_summary(backup.verify_backup(file), as_json)


@app.command("restore")
@add_connection_options
def restore_backup(
    connection: Connection,
    path: BackupFile,
    keep_shards: Annotated[
        list[int] | None,
        typer.Option("--keep-shard", metavar="N", help="Leave this diverged shard as it is. Repeatable."),
    ] = None,
    discard_shards: Annotated[
        list[int] | None,
        typer.Option(
            "--discard-shard",
            metavar="N",
            help="Replace the documents and watches of this diverged shard by the backup's. Repeatable.",
        ),
    ] = None,
    as_json: JsonFlag = False,
) -> None:
    """Import a backup into the running site's empty shards. Shards that contain it are skipped."""
    with connection.open_gateway("admin") as client:
        response = client.restore_backup(
            path, keep_shards=keep_shards or (), discard_shards=discard_shards or ()
        )
        is_closed = client.get_policy().closed_reason is not None
    if as_json:
        print_json(response)
        return
    print_text(f"Restored: {response.restored_count:,}. Skipped: {response.skipped_count:,}.")
    if response.intact_shards:
        print_text(f"Shards {response.intact_shards} already contain the backup, and were skipped.")
    if response.kept_shards:
        print_text(f"Shards {response.kept_shards} were kept, and may lack the backup's writes and deletes.")
    if response.omits_watches:
        print_text(
            "Shard 0 kept its own watches and events, and LACKS those of the backup; create them again. "
            "A discard replaces them only after `tenbridge upgrade finalize`."
        )
    print_text("The policy now has the backup's restrictions too; check `tenbridge policy show`.")
    if response.restored_count:
        print_text("Named tokens and access requests were not imported.")
    if is_closed:
        print_text(_REOPEN_INSTRUCTION)


@app.command("accept-loss")
@add_connection_options
def accept_data_loss(connection: Connection, as_json: JsonFlag = False) -> None:
    """Let the shards that lost data accept writes without a restore, and abandon an unfinished one."""
    with connection.open_gateway("admin") as client:
        response = client.accept_data_loss()
    if as_json:
        print_json(response)
    elif response.shards:
        print_text(f"Shards {response.shards} accept writes again.")
        if response.partial_shards:
            print_text(
                f"Shards {response.partial_shards} hold only a part of the backup. "
                "Records that lacked a chunk were removed."
            )
        print_text(
            "Repeat the lost writes, DELETES and private flags, and then run `tenbridge policy reopen`."
        )
    else:
        print_text("No shard refuses writes.")


@app.command("plan")
def plan_restore(
    path: BackupFile,
    config_file: ConfigFile,
    output: Annotated[Path, typer.Option(help="The plan file, for every node.")],
    without_coordinator: WithoutCoordinator = False,
) -> None:
    """Plan a restore from nothing, once, on any node's host while the site is down."""
    from tenbridge.cluster import restore

    require_replaceable_output(output, "--output", b'{"backup":')
    plan = restore.plan_restore(path, config_file, use_coordinator=not without_coordinator)
    write_atomically(output, msgspec.json.encode(plan))
    _print_restore_point(plan.backup)
    names = [node.name for node in plan.placement.nodes if node.shards] if plan.placement else []
    print_text(f"The shards go to {', '.join(names)}, which must all run.")
    print_text(f"Next: run `tenbridge backup install` with {output} on every node's host.")


@app.command("install")
def install_backup(
    path: BackupFile,
    config_file: ConfigFile,
    plan_file: Annotated[Path, typer.Option("--plan", help="The output of `backup plan`.")],
    discard_data: DiscardData = False,
) -> None:
    """Give one stopped node its shards from a backup."""
    from tenbridge.cluster import restore

    try:
        plan = msgspec.json.decode(plan_file.read_bytes(), type=restore.RestorePlan)
    except ValueError as error:
        raise ConfigurationError(f"plan={plan_file} is not a restore plan: {error}") from error
    restore.install_backup(path, config_file, plan, discard_data=discard_data)
    _print_restore_point(plan.backup)
    print_text("Next: once every node is installed, start them.")


@cluster_app.command("restore")
def restore_local_site(
    path: BackupFile,
    directory: ClusterDirectory,
    discard_data: DiscardData = False,
    without_coordinator: WithoutCoordinator = False,
    timeout_s: StartTimeout = 600,
) -> None:
    """Return a site whose nodes are stopped to a backup, and start them."""
    from tenbridge.cluster import restore
    from tenbridge.cluster.launcher import Launcher

    plan = restore.restore_local_site(
        Launcher(directory),
        path,
        discard_data=discard_data,
        use_coordinator=not without_coordinator,
        timeout_s=timeout_s,
    )
    _print_restore_point(plan.backup)
    print_text("Searches list the site as missing until it has embedded its documents again.")


def _format_time(seconds: float) -> str:
    return time.strftime("%Y-%m-%d %H:%M:%S UTC", time.gmtime(seconds))


def _print_summary(summary: "BackupSummary", as_json: bool) -> None:
    if as_json:
        print_json(summary)
        return
    print_text(
        f"Backup {summary.backup_id} of {summary.site}: {summary.document_count:,} documents, "
        f"{summary.pair_count:,} training pairs, {summary.byte_count:,} bytes."
    )
    print_text(f"It holds every write acknowledged before {_format_time(summary.earliest_time)}.")


def _print_restore_point(summary: "BackupSummary") -> None:
    print_text(
        f"{summary.site} returns to {_format_time(summary.earliest_time)}, with {summary.document_count:,} "
        "documents."
    )
    print_text(_REOPEN_INSTRUCTION)
