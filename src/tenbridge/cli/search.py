"""Commands that search."""

from collections import Counter
from collections.abc import Callable, Iterable
from enum import StrEnum
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer
from msgspec.structs import replace

from tenbridge.cli import screen
from tenbridge.cli.connection import Connection, JsonFlag, add_connection_options
from tenbridge.cli.input import read_lines
from tenbridge.cli.output import print_diagnostic, print_json, print_table, print_text
from tenbridge.cli.search_export import print_csv
from tenbridge.cli.search_options import SitesOption, parse_filter
from tenbridge.errors import InsufficientCoverageError, InvalidRequestError
from tenbridge.limits import MAX_K
from tenbridge.terms.syntax import find_quoted_phrases, remove_quotes

if TYPE_CHECKING:
    from tenbridge.protocol.api import Hit, SearchResponse, SearchTrace

app = typer.Typer()
app.add_typer(screen.app)

_ALL_TIMEOUT_MS = 10_000
_EXCERPT_LENGTH = 60
_MATCHES_LENGTH = 32
_IDENTIFIER_SCOPE = (
    "Identifiers are searched in the text, in all fields of your site, "
    "and in the fields that other sites release."
)


class RankingChoice(StrEnum):
    HYBRID = "hybrid"
    DENSE = "dense"


RankingOption = Annotated[
    RankingChoice | None, typer.Option(help="dense omits BM25. Default: hybrid where it is available.")
]
TermsOption = Annotated[
    list[str] | None, typer.Option("--term", help="A word or phrase that every hit contains.")
]
FilterOption = Annotated[
    list[str] | None, typer.Option("--filter", help="FIELD=VALUE, or a bound such as 'opened>=2024-01-01'.")
]
GroupFlag = Annotated[bool, typer.Option("--group-by-case", help="Show only the best hit of each case.")]
ExcludeOption = Annotated[
    list[str] | None, typer.Option("--exclude", help="A word or phrase that no hit contains.")
]
IgnoreQuotesFlag = Annotated[
    bool, typer.Option("--ignore-quotes", help="Do not require quoted phrases, as for a pasted text.")
]


@app.command("search")
@add_connection_options
def search_documents(
    connection: Connection,
    query: Annotated[
        list[str] | None, typer.Argument(help='The query text. Every hit contains its "quoted phrases".')
    ] = None,
    k: Annotated[int | None, typer.Option("-k", "--k", help="Number of hits. Default: 10.")] = None,
    lists_all: Annotated[bool, typer.Option("--all", help="List every hit, in pages of k or 1000.")] = False,
    cursor: Annotated[str | None, typer.Option(help="Continue after the next_cursor of --json.")] = None,
    min_coverage: Annotated[float | None, typer.Option(help="Raise the share of sites required.")] = None,
    min_version: Annotated[int | None, typer.Option(help="Refuse older model versions.")] = None,
    timeout_ms: Annotated[float | None, typer.Option(help="The search's deadline.")] = None,
    exact: Annotated[bool, typer.Option("--exact", help="Scan every vector.")] = False,
    purpose: Annotated[str | None, typer.Option(help="The reason for the search.")] = None,
    terms: TermsOption = None,
    exclude_terms: ExcludeOption = None,
    names: Annotated[
        list[str] | None, typer.Option("--name", help="Every hit holds one of these names or identifiers.")
    ] = None,
    identifiers: Annotated[list[str] | None, typer.Option("--identifier", help="See --name.")] = None,
    conditions: FilterOption = None,
    sites: SitesOption = None,
    group_by_case: GroupFlag = False,
    ignore_quotes: IgnoreQuotesFlag = False,
    ranking: RankingOption = None,
    trace: Annotated[bool, typer.Option("--trace", help="Show the time of each stage and site.")] = False,
    as_json: JsonFlag = False,
    as_csv: Annotated[bool, typer.Option("--csv", help="Print the hits as CSV.")] = False,
) -> None:
    """Search all sites. With --all or --csv, the exit status is 1 if matching documents may be missing."""
    if as_json and as_csv:
        raise typer.BadParameter("it contradicts --json", param_hint="--csv")
    if not (query or names or identifiers):
        raise typer.BadParameter("pass a query, --name or --identifier", param_hint="QUERY")
    text = " ".join(map(remove_quotes, query) if query and ignore_quotes else query or ())
    options: dict[str, Any] = {
        "min_coverage": min_coverage,
        "min_version": min_version,
        "timeout_ms": timeout_ms or (_ALL_TIMEOUT_MS if lists_all and not exact else timeout_ms),
        "exact": exact,
        "trace": trace,
        "ranking": ranking.value if ranking else None,
        "purpose": purpose,
        "terms": [*(terms or ()), *find_quoted_phrases(text)] or None,
        "exclude_terms": exclude_terms,
        "names": names,
        "identifiers": identifiers,
        "filter": parse_filter(conditions or (), sites or ()) or None,
        "group_by": "case_id" if group_by_case else None,
        "cursor": cursor,
    }
    pages: list[SearchResponse] = []
    try:
        with connection.open_gateway("analyst") as client:
            if lists_all:
                for page in client.search_pages(text, MAX_K if k is None else k, **options):
                    pages.append(page)
            else:
                pages.append(client.search(text, 10 if k is None else k, **options))
    except InsufficientCoverageError as error:
        raise InsufficientCoverageError(_describe_error(str(error), error.fields)) from error
    finally:
        if pages:
            is_restricted = bool(conditions or options["terms"] or exclude_terms or names or identifiers)
            _print_result(_join_pages(pages), as_json, as_csv, is_restricted)
    if lists_all or as_csv:
        from tenbridge.cli.search_gaps import list_gaps

        if gaps := list_gaps(_join_pages(pages), text, options["filter"], names or (), identifiers or ()):
            print_diagnostic(f"error: the list may be incomplete: its results {', and '.join(gaps)}")
            raise typer.Exit(1)


def _join_pages(pages: "list[SearchResponse]") -> "SearchResponse":
    """A site that was missing from an earlier page has its hits on a later one, so they are sorted again."""

    def join_hits(lists: "Iterable[list[Hit] | None]") -> "list[Hit]":
        hits = [hit for each in lists for hit in each or ()]
        return sorted(hits, key=lambda hit: (-hit.score, hit.site, hit.id))

    last = pages[-1]
    return replace(
        last,
        hits=join_hits(page.hits for page in pages),
        identifier_hits=None
        if last.identifier_hits is None
        else join_hits(page.identifier_hits for page in pages),
        notices=list(dict.fromkeys(notice for page in pages for notice in page.notices)),
        took_ms=sum(page.took_ms for page in pages),
    )


def _print_result(response: "SearchResponse", as_json: bool, as_csv: bool, is_restricted: bool) -> None:
    if as_json:
        print_json(response)
        return
    if as_csv:
        print_csv(response)
        _print_holders(response, print_diagnostic)
        _print_coverage(response, print_diagnostic)
    else:
        print_search_response(response, is_restricted)
    if is_restricted and response.next_cursor is not None:
        (print_diagnostic if as_csv else print_text)("More documents may match. --all lists them.")


@app.command("search-batch")
@add_connection_options
def search_batch(
    connection: Connection,
    queries_file: Annotated[Path, typer.Argument(help="A file with one query per line; - is stdin.")],
    k: Annotated[int, typer.Option("-k", "--k", help="Number of hits per query.")] = 10,
    min_coverage: Annotated[float | None, typer.Option(help="Raise the share of sites required.")] = None,
    timeout_ms: Annotated[float | None, typer.Option(help="Each search's deadline.")] = None,
    purpose: Annotated[str | None, typer.Option(help="The reason for the searches.")] = None,
    terms: TermsOption = None,
    exclude_terms: ExcludeOption = None,
    conditions: FilterOption = None,
    sites: SitesOption = None,
    group_by_case: GroupFlag = False,
    ignore_quotes: IgnoreQuotesFlag = False,
    ranking: RankingOption = None,
    as_json: JsonFlag = False,
) -> None:
    """Run many searches. The exit status is 1 if any of them failed, lacks a site, or may miss a match."""
    from tenbridge.cli.search_gaps import list_gaps

    queries = [
        remove_quotes(line) if ignore_quotes else line for line in read_lines(queries_file) if line.strip()
    ]
    if not queries:
        raise InvalidRequestError(f"file={queries_file} has no query")
    search_filter = parse_filter(conditions or (), sites or ())
    with connection.open_gateway("analyst") as client:
        results = client.search_batch(
            [{"query": query, "terms": [*(terms or ()), *find_quoted_phrases(query)]} for query in queries],
            k=k,
            min_coverage=min_coverage,
            timeout_ms=timeout_ms,
            ranking=ranking.value if ranking else None,
            purpose=purpose,
            exclude_terms=exclude_terms,
            filter=search_filter,
            group_by="case_id" if group_by_case else None,
        )
    if as_json:
        print_json(results)
    else:
        for query, result in zip(queries, results, strict=True):
            print_text(f"\nQuery: {query}")
            if result.response is not None:
                print_search_response(
                    result.response, bool(conditions or terms or exclude_terms or find_quoted_phrases(query))
                )
            elif (error := result.error) is not None:
                print_text(f"FAILED ({error.code}): {_describe_error(error.detail, error.fields)}")
    failed_count = sum(result.response is None for result in results)
    gap_counts = Counter(
        gap
        for query, result in zip(queries, results, strict=True)
        if result.response
        for gap in list_gaps(result.response, query, search_filter)
    )
    if failed_count:
        print_diagnostic(f"error: {failed_count:,} of {len(results):,} searches failed")
    for gap, count in gap_counts.items():
        print_diagnostic(f"error: {count:,} of {len(results):,} searches {gap}")
    if failed_count or gap_counts:
        raise typer.Exit(1)


def print_search_response(response: "SearchResponse", is_restricted: bool = False) -> None:
    if response.identifier_hits:
        _print_identifier_hits(response, response.identifier_hits)
        print_text()
    if response.identifiers:
        print_text("Similar documents:")
    if response.hits:
        _print_hits(response.hits)
    elif response.notices:
        print_text("No hits as typed. See the notice below for a possible cause.")
    else:
        print_text("No hits at the sites that answered.")
    if response.identifiers and not response.identifier_hits:
        identifiers = " or ".join(response.identifiers)
        print_text(
            f"The identifier {identifiers} was not found as typed. See the notice below."
            if response.notices
            else f"None of the searched documents contains the identifier {identifiers}."
        )
    if response.identifiers:
        print_text(_IDENTIFIER_SCOPE)
        if is_restricted:
            print_text("Only documents that match the filters and terms were searched.")
    _print_coverage(response, print_text)
    if response.trace is not None:
        _print_trace(response.trace)


def _print_coverage(response: "SearchResponse", print_line: Callable[[str], None]) -> None:
    coverage = response.coverage
    unsearched_sites = {missing.site for missing in response.missing_sites}.union(response.withheld_sites)
    print_line(
        f"Model version {response.model_version}, {coverage.site_count - len(unsearched_sites)} of "
        f"{coverage.site_count} sites searched, {response.took_ms:.0f} ms."
    )
    for missing in response.missing_sites:
        print_line(f"NOT SEARCHED: {missing.site} ({missing.reason})")
    for site in response.withheld_sites:
        print_line(f"NOT SEARCHED: {site} (it does not release a field of the filter)")
    for notice in response.notices:
        print_line(f"NOTICE: {notice.detail}")


def _describe_error(detail: str, fields: dict[str, Any]) -> str:
    missing = ", ".join(f"{site['site']} ({site['reason']})" for site in fields.get("missing_sites", ()))
    return f"{detail}; not searched: {missing}" if missing else detail


def _print_trace(trace: "SearchTrace") -> None:
    print_text(
        f"Stages in ms: batch {trace.batch_ms}, encode {trace.encode_ms}, scatter {trace.scatter_ms}, "
        f"merge {trace.merge_ms}, respond {trace.respond_ms}. Reruns: {trace.rerun_count}."
    )
    rows = [
        (each.site, each.took_ms, each.attempt_count, each.round_trip_ms, each.queue_delay_ms)
        for each in sorted(trace.sites, key=lambda each: -each.took_ms)
    ]
    print_table(("site", "took ms", "attempts", "round trip ms", "queue delay ms"), rows)


def _print_identifier_hits(response: "SearchResponse", hits: "list[Hit]") -> None:
    """One site can fill the top k, so every holder is listed, with the options that show its documents."""
    print_text(f"Documents that contain the identifier: {' or '.join(response.identifiers)}")
    _print_hits(hits)
    _print_holders(response, print_text)


def _print_holders(response: "SearchResponse", print_line: Callable[[str], None]) -> None:
    for holder in response.identifier_sites:
        shown_count = sum(hit.site == holder.site for hit in response.identifier_hits or ())
        line = f"HELD BY: {holder.site} (documents: {holder.document_count:,}, shown: {shown_count:,})"
        if shown_count < holder.document_count:
            line += f"; list them with --only-site {holder.site} -k {min(holder.document_count, MAX_K)}"
        print_line(line)


def _print_hits(hits: "list[Hit]") -> None:
    rows = [
        (rank, f"{hit.score:.4f}", hit.site, hit.id, _describe_matches(hit), _describe_hit(hit))
        for rank, hit in enumerate(hits, start=1)
    ]
    print_table(("rank", "score", "site", "id", "matched", "text or released fields"), rows)


def _describe_matches(hit: "Hit") -> str | None:
    names = [f"{name} ({kind})" for name, kind in (hit.matched_names or {}).items()]
    if subjects := [*names, *(hit.matched_identifiers or ())]:
        return "; ".join(subjects)
    return (
        "(withheld)"
        if hit.matched_terms is None
        else _shorten_text(" ".join(hit.matched_terms), _MATCHES_LENGTH)
    )


def _describe_hit(hit: "Hit") -> str | None:
    text = " ".join((hit.text or " ".join(f"{key}={value}" for key, value in hit.metadata.items())).split())
    return _shorten_text(text, _EXCERPT_LENGTH)


def _shorten_text(text: str, max_length: int) -> str | None:
    return (text if len(text) <= max_length else f"{text[: max_length - 3]}...") or None
