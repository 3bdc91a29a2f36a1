"""Commands for a site's policy."""

import json
from collections.abc import Iterable
from typing import TYPE_CHECKING, Annotated, Any

import typer

from tenbridge.cli.connection import Connection, JsonFlag, add_connection_options
from tenbridge.cli.output import print_diagnostic, print_json, print_table, print_text
from tenbridge.cli.search_options import parse_filter, warn_about_field_names
from tenbridge.errors import ConflictError, InvalidRequestError

if TYPE_CHECKING:
    from tenbridge.protocol.admin_api import PolicyResponse

app = typer.Typer(help="Decide what other members and training get from your site.", no_args_is_help=True)

Members = Annotated[list[str] | None, typer.Argument(metavar="[MEMBER]...")]


@app.command("show")
@add_connection_options
def show_policy(connection: Connection, as_json: JsonFlag = False) -> None:
    """Print the policy."""
    with connection.open_gateway("admin") as client:
        _print_policy(client.get_policy(), as_json)


@app.command("release")
@add_connection_options
def release_fields(
    connection: Connection,
    fields: Annotated[list[str] | None, typer.Argument(metavar="[FIELD]...")] = None,
    release_none: Annotated[bool, typer.Option("--none", help="Release no field.")] = False,
    as_json: JsonFlag = False,
) -> None:
    """Replace the list of metadata fields that other members see and filter on."""
    if bool(fields) == release_none:
        raise InvalidRequestError("pass either field names or --none")
    warn_about_field_names(fields or ())
    _warn_about_separators(fields or ())
    _change_policy(connection, as_json, released_fields=fields or [])


@app.command("block")
@add_connection_options
def block_members(
    connection: Connection,
    members: Members = None,
    all_members: Annotated[bool, typer.Option("--all", help="Stop serving every member.")] = False,
    as_json: JsonFlag = False,
) -> None:
    """Stop answering the searches of some members or all. It is in effect when the command returns."""
    _check_selection(members, all_members)
    _change_policy(connection, as_json, **({"block_sites": members} if members else {"serve_foreign": False}))


@app.command("unblock")
@add_connection_options
def unblock_members(
    connection: Connection,
    members: Members = None,
    all_members: Annotated[bool, typer.Option("--all", help="Undo `block --all`.")] = False,
    as_json: JsonFlag = False,
) -> None:
    """Undo a block. Members that were blocked by name stay blocked after --all."""
    _check_selection(members, all_members)
    _change_policy(
        connection, as_json, **({"unblock_sites": members} if members else {"serve_foreign": True})
    )


@app.command("quota")
@add_connection_options
def set_quota(
    connection: Connection,
    quota: Annotated[str, typer.Argument(help="Queries per minute, or 'none'.")],
    members: Members = None,
    as_json: JsonFlag = False,
) -> None:
    """Set the quota of some members or, without names, the default for each member."""
    try:
        value = None if quota.lower() == "none" else int(quota)
    except ValueError as error:
        raise InvalidRequestError(f"quota={quota!r} must be an integer or 'none'") from error
    if members:
        _change_policy(connection, as_json, quotas=dict.fromkeys(members, value))
    else:
        _change_policy(connection, as_json, default_quota=value)


@app.command("share")
@add_connection_options
def set_share_filter(
    connection: Connection,
    members: Members = None,
    conditions: Annotated[
        list[str] | None,
        typer.Option("--filter", metavar="FIELD=VALUE", help="A condition, as in `search`. Repeatable."),
    ] = None,
    shares_all: Annotated[
        bool, typer.Option("--everything", help="Exempt the members from the default.")
    ] = False,
    remove: Annotated[bool, typer.Option("--remove", help="Remove the filter.")] = False,
    as_json: JsonFlag = False,
) -> None:
    """Limit some members or, without names, every other member to the documents that pass a filter."""
    if bool(conditions) + shares_all + remove != 1:
        raise InvalidRequestError("pass one of --filter, --everything and --remove")
    members, share_filter = members or ["*"], parse_filter(conditions or (), ())
    with connection.open_gateway("admin") as client:
        policy = client.get_policy()
        if remove and (unknown_members := sorted(set(members) - policy.share_filters.keys())):
            raise InvalidRequestError(f"members={unknown_members} have no share filter")
        share_filters = {site: each for site, each in policy.share_filters.items() if site not in members}
        share_filters |= {} if remove else dict.fromkeys(members, share_filter)
        policy = client.change_policy(share_filters=share_filters, if_revision=policy.revision)
    _print_policy(policy, as_json)


@app.command("require-purpose")
@add_connection_options
def set_purpose_requirement(
    connection: Connection,
    is_enabled: Annotated[bool, typer.Argument(metavar="on|off")],
    as_json: JsonFlag = False,
) -> None:
    """Refuse other members' searches that state no purpose."""
    _change_policy(connection, as_json, require_purpose=is_enabled)


@app.command("default-private")
@add_connection_options
def set_private_default(
    connection: Connection,
    is_enabled: Annotated[bool, typer.Argument(metavar="on|off")],
    as_json: JsonFlag = False,
) -> None:
    """Make new documents private unless they are saved with a false flag."""
    _change_policy(connection, as_json, default_private=is_enabled)


@app.command("send-terms")
@add_connection_options
def set_term_sending(
    connection: Connection,
    is_enabled: Annotated[bool, typer.Argument(metavar="on|off")],
    as_json: JsonFlag = False,
) -> None:
    """Let your searches send hashes of their words for hybrid ranking, or make them rank densely."""
    _change_policy(connection, as_json, send_terms=is_enabled)


@app.command("matched-terms")
@add_connection_options
def set_matched_term_release(
    connection: Connection,
    is_enabled: Annotated[bool, typer.Argument(metavar="on|off")],
    as_json: JsonFlag = False,
) -> None:
    """Tell other members which words of their queries your hits contain, or withhold that."""
    _change_policy(connection, as_json, release_matched_terms=is_enabled)


@app.command("train")
@add_connection_options
def set_training(
    connection: Connection,
    is_enabled: Annotated[bool, typer.Argument(metavar="on|off")],
    as_json: JsonFlag = False,
) -> None:
    """Take part in training, or abstain, from the next round on."""
    _change_policy(connection, as_json, train=is_enabled)


@app.command("exclude")
@add_connection_options
def exclude_terms(
    connection: Connection,
    terms: Annotated[list[str], typer.Argument(metavar="TERM...")],
    remove: Annotated[bool, typer.Option("--remove", help="Stop excluding these terms.")] = False,
    as_json: JsonFlag = False,
) -> None:
    """Add words and phrases, such as customer names, to those that are removed from training text."""
    _warn_about_separators(terms)
    with connection.open_gateway("admin") as client:
        policy = client.get_policy()
        excluded_terms = set(policy.excluded_terms)
        if remove and (unknown_terms := sorted(set(terms) - excluded_terms)):
            raise InvalidRequestError(f"terms={unknown_terms} are not in excluded_terms")
        excluded_terms = excluded_terms.difference(terms) if remove else excluded_terms.union(terms)
        policy = client.change_policy(excluded_terms=list(excluded_terms), if_revision=policy.revision)
    _print_policy(policy, as_json)


@app.command("reopen")
@add_connection_options
def reopen_site(
    connection: Connection,
    accept_revived: Annotated[
        bool,
        typer.Option(
            "--accept-revived", help="Serve what was deleted, private or withdrawn before the loss."
        ),
    ] = False,
    as_json: JsonFlag = False,
) -> None:
    """Serve other members, train and accept suspended tokens again after a restore or a loss of data.

    First repeat the deletes, private flags, policy changes and revocations that were lost.
    """
    with connection.open_gateway("admin") as client:
        # With the id, a delayed attempt cannot end the closure of a later loss.
        if (policy := client.get_policy()).closed_reason is not None:
            try:
                policy = client.change_policy(
                    reopen=True, if_closure_id=policy.closure_id, accept_revived=accept_revived
                )
            except ConflictError as error:
                for item in error.fields.get("revived", ()):
                    print_diagnostic(f"revived: kind={item['kind']} id={item['id']!r}")
                raise
    _print_policy(policy, as_json)


def _check_selection(members: list[str] | None, all_members: bool) -> None:
    if bool(members) == all_members:
        raise InvalidRequestError("pass either member names or --all")


def _change_policy(connection: Connection, as_json: bool, **change: Any) -> None:
    with connection.open_gateway("admin") as client:
        _print_policy(client.change_policy(**change), as_json)


def _warn_about_separators(entries: Iterable[str]) -> None:
    for entry in entries:
        if any(separator in entry for separator in ",;\n"):
            print_diagnostic(f"warning: {entry!r} is read as one entry; pass several as separate arguments")


def _print_policy(policy: "PolicyResponse", as_json: bool) -> None:
    if as_json:
        print_json(policy)
        return
    rows = [
        ("revision", policy.revision),
        ("serving other members", "yes" if policy.serve_foreign and not policy.closed_reason else "NO"),
        ("blocked members", ", ".join(policy.blocked_sites) or None),
        ("released fields", ", ".join(policy.released_fields) or None),
        *(
            (f"share filter, {'default' if site == '*' else site}", json.dumps(each, ensure_ascii=False))
            for site, each in policy.share_filters.items()
        ),
        ("new documents without a flag", "private" if policy.default_private else "shared"),
        ("purpose", "required" if policy.require_purpose else "optional"),
        ("matched terms", "released" if policy.release_matched_terms else "withheld"),
        ("own searches send terms", "yes" if policy.send_terms else "no"),
        ("queries per minute, default", policy.default_quota or "unlimited"),
        *((f"queries per minute, {site}", quota) for site, quota in policy.quotas.items()),
        ("training", "on" if policy.train else "off"),
        ("excluded terms", ", ".join(policy.excluded_terms) or None),
    ]
    print_table(("setting", "value"), rows)
    if policy.closed_reason:
        print_text(f"CLOSED until `tenbridge policy reopen`, because {policy.closed_reason}.")
