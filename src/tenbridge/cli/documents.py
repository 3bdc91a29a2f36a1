"""Commands that read and delete documents."""

from pathlib import Path
from typing import Annotated

import typer

from tenbridge.cli.connection import Connection, JsonFlag, add_connection_options
from tenbridge.cli.input import read_lines
from tenbridge.cli.output import print_json, print_table, print_text
from tenbridge.errors import InvalidRequestError

app = typer.Typer()


@app.command("get")
@add_connection_options
def get_document(
    connection: Connection,
    document_id: Annotated[str, typer.Argument(metavar="ID")],
    as_json: JsonFlag = False,
) -> None:
    """Print a document of your own site."""
    with connection.open_gateway("analyst") as client:
        document = client.get_document(document_id)
    if as_json:
        print_json(document)
    else:
        row = (document.id, document.revision, "yes" if document.private else "no", document.metadata or None)
        print_table(("id", "revision", "private", "metadata"), [row])
        print_text(f"\n{document.text}")


@app.command("delete")
@add_connection_options
def delete_documents(
    connection: Connection,
    document_ids: Annotated[list[str] | None, typer.Argument(metavar="[ID]...")] = None,
    ids_file: Annotated[Path | None, typer.Option(help="A file with one id per line; - is stdin.")] = None,
    case_ids: Annotated[
        list[str] | None, typer.Option("--case", help="Delete this whole case; repeatable.")
    ] = None,
    as_json: JsonFlag = False,
) -> None:
    """Delete documents of your own site. No later search returns them."""
    if not document_ids and not case_ids and ids_file is None:
        raise InvalidRequestError("no document is selected: pass ids, --ids-file or --case")
    all_ids = [*(document_ids or ()), *(read_lines(ids_file) if ids_file else ())]
    with connection.open_gateway("loader") as client:
        document_count = client.delete_documents(all_ids).acknowledged
        case_count = client.delete_cases(case_ids or ()).acknowledged
    if as_json:
        print_json({"acknowledged": document_count + case_count})
        return
    if document_count or not case_count:
        print_text(f"Documents deleted or already absent: {document_count:,}")
    if case_count:
        print_text(f"Cases deleted or already absent: {case_count:,}")
