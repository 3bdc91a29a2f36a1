"""The command that marks a hit as relevant or not."""

from typing import Annotated

import typer

from tenbridge.cli.connection import Connection, add_connection_options
from tenbridge.cli.output import print_text

app = typer.Typer()


@app.command("feedback")
@add_connection_options
def send_feedback(
    connection: Connection,
    query: Annotated[str, typer.Argument(help="The query that returned the hit.")],
    document_id: Annotated[str, typer.Argument(metavar="ID")],
    relevant: Annotated[bool, typer.Option("--relevant/--not-relevant", help="Your judgement of the hit.")],
) -> None:
    """Mark a hit of your own site as relevant or not. Later rounds train on it."""
    with connection.open_gateway("analyst") as client:
        client.send_feedback(query, document_id, relevant=relevant)
    print_text(f"Marked {document_id} as {'relevant' if relevant else 'not relevant'}.")
