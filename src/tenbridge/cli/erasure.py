"""`tenbridge erase`."""

from typing import Annotated

import typer

from tenbridge.cli.connection import Connection, JsonFlag, add_connection_options
from tenbridge.cli.output import print_json, print_table, print_text

app = typer.Typer()


@app.command("erase")
@add_connection_options
def erase_deleted_documents(
    connection: Connection,
    timeout_s: Annotated[float, typer.Option("--timeout", min=0, help="Seconds to wait.")] = 3_600,
    wiped_nodes: Annotated[
        list[str] | None, typer.Option("--wiped", help="A removed node whose disk is wiped or destroyed.")
    ] = None,
    as_json: JsonFlag = False,
) -> None:
    """Erase deleted and overwritten documents from all files now, and print a receipt."""
    with connection.open_gateway("admin") as client:
        for name in wiped_nodes or []:
            client.confirm_wiped_node(name)
        receipt = client.erase_deleted_documents(timeout_s=timeout_s)
    if as_json:
        print_json(receipt)
        return
    rows = [
        (
            node.name,
            " ".join(str(replica.shard) for replica in node.replicas),
            f"{sum(replica.dead_row_count for replica in node.replicas):,}",
            f"{node.finished_at - node.started_at:.1f}",
        )
        for node in receipt.nodes
    ]
    print_table(("node", "shards", "rows erased to date", "seconds"), rows)
    print_text(f"Erasure {receipt.erasure_id} of {receipt.site} is complete. Audit logs and backups remain.")
