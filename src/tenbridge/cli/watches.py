"""Commands that keep watches and read their events."""

import time
from collections import Counter
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from tenbridge.cli.connection import Connection, JsonFlag, add_connection_options
from tenbridge.cli.output import print_diagnostic, print_json, print_table, print_text
from tenbridge.cli.search import ExcludeOption, FilterOption, TermsOption
from tenbridge.cli.search_options import SitesOption, parse_filter
from tenbridge.limits import MAX_EVENT_DELAY_S
from tenbridge.terms.syntax import find_quoted_phrases

if TYPE_CHECKING:
    from tenbridge.protocol.watch_api import Watch, WatchEvent

app = typer.Typer(help="Learn when any site adds a document that matches a search.", no_args_is_help=True)

UserOption = Annotated[str | None, typer.Option(help="As admin, list the watches of this user.")]


@app.command("create")
@add_connection_options
def create_watch(
    connection: Connection,
    query: Annotated[
        list[str] | None, typer.Argument(help='Identifiers, such as an account number, and "quoted phrases".')
    ] = None,
    terms: TermsOption = None,
    exclude_terms: ExcludeOption = None,
    names: Annotated[
        list[str] | None, typer.Option("--name", help="Every match holds one of these names or identifiers.")
    ] = None,
    identifiers: Annotated[list[str] | None, typer.Option("--identifier", help="See --name.")] = None,
    conditions: FilterOption = None,
    sites: SitesOption = None,
    purpose: Annotated[str | None, typer.Option(help="The reason for the watch.")] = None,
    as_json: JsonFlag = False,
) -> None:
    """Watch a search. Documents that match already give no event."""
    text = " ".join(query or ())
    with connection.open_gateway("analyst") as client:
        watch = client.create_watch(
            text,
            terms=[*(terms or ()), *find_quoted_phrases(text)] or None,
            exclude_terms=exclude_terms or None,
            names=names or None,
            identifiers=identifiers or None,
            filter=parse_filter(conditions or (), sites or ()) or None,
            purpose=purpose,
        )
    if as_json:
        print_json(watch)
    else:
        _print_watches([watch])
    for notice in watch.notices:
        print_diagnostic(f"NOTICE: {notice.detail}")


@app.command("list")
@add_connection_options
def list_watches(connection: Connection, user: UserOption = None, as_json: JsonFlag = False) -> None:
    """List your watches, and the sites that delay them. The exit status is 1 after a delay of a minute."""
    with connection.open_gateway("analyst" if user is None else "admin") as client:
        watches = client.list_watches(user=user)
    if as_json:
        print_json(watches)
    else:
        _print_watches(watches)
    for watch in watches:
        for notice in watch.notices:
            print_diagnostic(f"NOTICE: {watch.watch_id}: {notice.detail}")
    _check_delays(watches)


@app.command("delete")
@add_connection_options
def delete_watch(
    connection: Connection,
    watch_id: Annotated[str, typer.Argument(metavar="WATCH_ID")],
    as_admin: Annotated[bool, typer.Option("--admin", help="Use a local cluster's admin token.")] = False,
) -> None:
    """End one of your watches, or as admin any user's. Its events stay."""
    with connection.open_gateway("admin" if as_admin else "analyst") as client:
        client.delete_watch(watch_id)
    print_text(f"Deleted watch {watch_id}.")


@app.command("events")
@add_connection_options
def list_events(
    connection: Connection,
    cursor: Annotated[str | None, typer.Option(help="Print only the events after an earlier run.")] = None,
    as_json: JsonFlag = False,
) -> None:
    """Print the time (UTC), watch id, site and document id of each of your events, oldest first.

    The exit status is 1 if a site has delayed one of your watches for a minute.
    """
    with connection.open_gateway("analyst") as client:
        watches = client.list_watches()
        page = client.list_watch_events(cursor)
        events = page.events
        while page.has_more:
            page = client.list_watch_events(page.next_cursor)
            events += page.events
    if as_json:
        print_json(msgspec.structs.replace(page, events=events))
    else:
        _print_events(events)
        print_diagnostic(f"Later events: --cursor {page.next_cursor}")
    _check_delays(watches)


def _check_delays(watches: "list[Watch]") -> None:
    watch_counts = Counter(
        (each.site, each.reason)
        for watch in watches
        for each in watch.delays
        if each.delay_s >= MAX_EVENT_DELAY_S
    )
    for (site, reason), count in sorted(watch_counts.items()):
        print_diagnostic(
            f"error: {count:,} of {len(watches):,} watches may lack the matches of {site} ({reason})"
        )
    if watch_counts:
        raise typer.Exit(1)


def _print_events(events: "list[WatchEvent]") -> None:
    # `print_table` takes half a millisecond per row.
    rows = (
        (_format_time(each.detected_at), each.watch_id, each.site, each.id.replace("\n", "\\n"))
        for each in events
    )
    if events:
        print_text("\n".join(map("  ".join, rows)))


def _print_watches(watches: "list[Watch]") -> None:
    rows = [
        (
            watch.watch_id,
            _format_time(watch.created_at),
            msgspec.json.encode(watch.search).decode(),
            "; ".join(f"{each.site} {each.reason} for {each.delay_s:.0f} s" for each in watch.delays)
            or watch.status,
        )
        for watch in watches
    ]
    print_table(("watch id", "created (UTC)", "search", "status"), rows)


def _format_time(seconds: float) -> str:
    return time.strftime("%Y-%m-%d %H:%M:%S", time.gmtime(seconds))
