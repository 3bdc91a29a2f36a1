"""Commands for a site's named tokens."""

from typing import Annotated, cast

import typer

from tenbridge.cli.connection import Connection, JsonFlag, add_connection_options
from tenbridge.cli.output import print_diagnostic, print_json, print_table, print_text
from tenbridge.config import ALL_ROLES, TokenRole
from tenbridge.errors import InvalidRequestError

app = typer.Typer(help="Manage your site's named tokens.", no_args_is_help=True)

_SECONDS_PER_DAY = 86_400


@app.command("create")
@add_connection_options
def create_token(
    connection: Connection,
    name: str,
    role: Annotated[str, typer.Option(help=f"One of: {', '.join(ALL_ROLES)}.")],
    days: Annotated[float, typer.Option(help="Lifetime.")] = 90,
    as_json: JsonFlag = False,
) -> None:
    """Create a token and print its secret, which cannot be shown again."""
    if role.lower() not in ALL_ROLES:
        raise InvalidRequestError(f"role={role!r} is not one of {', '.join(ALL_ROLES)}")
    with connection.open_gateway("admin") as client:
        token = client.create_token(name, cast(TokenRole, role.lower()), days * _SECONDS_PER_DAY)
    if as_json:
        print_json(token)
    else:
        print_diagnostic(
            f"Created {token.name} with role {token.role}, valid until {token.expires_at:%F %R} UTC."
        )
        print_text(token.secret)


@app.command("list")
@add_connection_options
def list_tokens(connection: Connection, as_json: JsonFlag = False) -> None:
    """List the named tokens. Bootstrap tokens are in the gateways' configuration files."""
    with connection.open_gateway("admin") as client:
        tokens = client.list_tokens()
    if as_json:
        print_json(tokens)
    else:
        rows = [
            (each.name, each.role, each.state, f"{each.expires_at:%F %R}", each.created_by) for each in tokens
        ]
        print_table(("name", "role", "state", "expires (utc)", "created by"), rows)


@app.command("revoke")
@add_connection_options
def revoke_token(connection: Connection, name: str, as_json: JsonFlag = False) -> None:
    """Revoke a token at all of the site's gateways, within three seconds."""
    with connection.open_gateway("admin") as client:
        token = client.revoke_token(name)
    if as_json:
        print_json(token)
    else:
        print_text(f"Revoked {token.name}.")
