"""`tenbridge status`: versions, build progress and whatever blocks a cutover."""

import dataclasses
import time
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from typing import TYPE_CHECKING, Annotated, Any, TypeVar

import typer

from tenbridge.cli.connection import GATEWAY_PREFIX, Connection, JsonFlag, add_connection_options
from tenbridge.cli.output import print_diagnostic, print_json, print_table, print_text
from tenbridge.cli.rounds import print_rounds
from tenbridge.errors import UnavailableError

if TYPE_CHECKING:
    from tenbridge.protocol.api import StatusResponse
    from tenbridge.protocol.coordinator_api import CoordinatorStatus
    from tenbridge.protocol.overview import ConsortiumOverview
    from tenbridge.protocol.placement import PlacementStatus
    from tenbridge.protocol.status import BuildProgress

T = TypeVar("T")

app = typer.Typer()

_CLIENT_OPTIONS: dict[str, Any] = {"timeout_s": 10, "read_retry_timeout_s": 0}
_BUILD_HEADERS = ("version", "index", "estimated finish")


@app.command("status")
@add_connection_options
def show_status(
    connection: Connection,
    coordinator_only: Annotated[
        bool, typer.Option("--coordinator", help="Ask only the coordinator, which sees all sites.")
    ] = False,
    as_json: JsonFlag = False,
) -> None:
    """Show versions, build progress and what blocks a cutover.

    The exit code is 1 when a server or a site does not answer, or a site reports a problem.
    """
    from concurrent.futures import ThreadPoolExecutor

    cluster = None if coordinator_only else connection.load_local_cluster(GATEWAY_PREFIX)
    shows_cluster = cluster is not None and connection.site is None and connection.url is None
    gateways = {} if coordinator_only else {connection.site or "gateway": connection}
    if cluster is not None and shows_cluster:
        gateways = {site.name: dataclasses.replace(connection, site=site.name) for site in cluster.sites}
    errors: dict[str, str] = {}

    def read_status(name: str, get_status: Callable[[], T]) -> T | None:
        try:
            return get_status()
        except UnavailableError as error:
            errors[name] = str(error)
            return None

    with ThreadPoolExecutor(len(gateways) + 1) as executor:
        futures = [
            executor.submit(read_status, name, partial(_get_site_status, gateway, errors))
            for name, gateway in gateways.items()
        ]
        consortium = None
        if coordinator_only or shows_cluster:
            consortium = read_status("coordinator", partial(_get_coordinator_status, connection))
        sites = [site for future in futures if (site := future.result()) is not None]
    if as_json:
        print_json({"sites": sites, "coordinator": consortium, "errors": errors})
    else:
        if sites:
            print_sites(sites)
        elif consortium is not None:
            print_reports(consortium)
        if consortium is not None:
            print_rollout(consortium)
        for name, detail in sorted(errors.items()):
            print_diagnostic(f"error: {name} did not answer: {detail}")
    names = [site.site for site in sites if site.problems]
    names += [each.site for each in (consortium.sites if consortium else ()) if not each.reachable]
    if names:
        print_diagnostic(f"error: these sites have a problem: {', '.join(sorted(set(names)))}")
    if errors or names:
        raise typer.Exit(1)


@app.command("consortium")
@add_connection_options
def show_consortium(connection: Connection, as_json: JsonFlag = False) -> None:
    """Show every site's versions and the latest rounds, with any token of your own site.

    The exit code is 1 when a site does not answer the coordinator.
    """
    with connection.open_gateway("analyst", **_CLIENT_OPTIONS) as client:
        overview = client.get_consortium()
    if as_json:
        print_json(overview)
    else:
        print_reports(overview)
        print_text(f"\nActive version: {overview.active_version or 'not confirmed'}.\n")
        print_rounds(overview.rounds, overview.models, names_contributors=False)
    if names := [each.site for each in overview.sites if not each.reachable]:
        print_diagnostic(f"error: the coordinator cannot reach {', '.join(names)}")
        raise typer.Exit(1)


def print_sites(sites: Sequence["StatusResponse"]) -> None:
    rows: list[Sequence[object]] = []
    for site in sites:
        document_count = None if site.document_count is None else f"{site.document_count:,}"
        summary = (site.site, "yes" if site.healthy else "NO", document_count, site.active_version)
        rows += _list_build_rows(summary, site.builds)
    print_table(("site", "healthy", "documents", "active", *_BUILD_HEADERS), rows)
    for site in sites:
        for problem in site.problems:
            print_text(f"{site.site}: {problem}")
        if site.placement is not None and site.placement.is_moving:
            print_text(f"{site.site}: {describe_moves(site.placement)}")
        for build in site.builds:
            for blocker in build.blockers:
                print_text(f"{site.site}: version {build.version} waits for: {blocker}")


def describe_moves(placement: "PlacementStatus") -> str:
    finish = _format_finish(placement.estimated_remaining_s) or "unknown"
    progress = f"{int(100 * placement.fraction)}% done, {len(placement.moves)} left"
    text = f"moving replicas: {progress}. Estimated finish: {finish}."
    return f"{text} Waiting because {'; '.join(placement.blockers)}." if placement.blockers else text


def print_reports(status: "CoordinatorStatus | ConsortiumOverview") -> None:
    rows: list[Sequence[object]] = []
    for site in status.sites:
        report_age = None if site.report_age_s is None else f"{format_duration(site.report_age_s)} ago"
        rows += _list_build_rows((site.site, "yes" if site.reachable else "NO", report_age), site.builds)
    print_table(("site", "reachable", "last report", *_BUILD_HEADERS), rows)


def print_rollout(status: "CoordinatorStatus") -> None:
    print_text(f"\nActive version: {status.active_version or 'not confirmed'}. Leader: {status.leader}.")
    if status.building_version is not None:
        finish = _format_finish(status.estimated_remaining_s) or "unknown"
        print_text(f"Building version: {status.building_version}. Estimated finish: {finish}.")
    for blocker in status.blockers:
        print_text(f"The cutover waits for: {blocker}")
    if (running_round := status.running_round) is not None:
        print_text(f"Round {running_round.round} is running, in phase {running_round.phase}.")
        if running_round.awaited_sites:
            print_text(f"It waits for {', '.join(running_round.awaited_sites)}.")
    else:
        print_text(f"Next round: {_format_finish(max(0, status.next_round_time - time.time()))}.")


def format_duration(duration_s: float) -> str:
    minutes, seconds = divmod(round(duration_s), 60)
    hours, minutes = divmod(minutes, 60)
    if hours:
        return f"{hours} h {minutes} min"
    return f"{minutes} min {seconds} s" if minutes else f"{seconds} s"


def _format_finish(remaining_s: float | None) -> str | None:
    if remaining_s is None:
        return None
    finish_time = time.strftime("%a %H:%M %Z", time.localtime(time.time() + remaining_s))
    return f"in {format_duration(remaining_s)} ({finish_time})"


def _list_build_rows(
    summary: Sequence[object], builds: Sequence["BuildProgress"]
) -> Iterator[Sequence[object]]:
    if not builds:
        yield (*summary, None, None, None)
    for build in builds:
        if build.ready:
            yield (*summary, build.version, "ready", None)
        else:
            progress = f"{int(100 * build.fraction)}% built"
            yield (*summary, build.version, progress, _format_finish(build.estimated_remaining_s))
        summary = [""] * len(summary)


def _get_site_status(connection: Connection, errors: dict[str, str]) -> "StatusResponse":
    """Ask every gateway, because each knows only its own problems. `errors` gets those that fail."""
    from concurrent.futures import ThreadPoolExecutor

    from msgspec.structs import replace

    from tenbridge.client import Client

    urls, token, ca_file = connection.get_gateway_endpoint("admin")

    def get_gateway_status(url: str) -> "StatusResponse":
        with Client([url], token, ca_file, **_CLIENT_OPTIONS) as client:
            return client.get_status()

    with ThreadPoolExecutor(len(urls)) as executor:
        futures = {url: executor.submit(get_gateway_status, url) for url in urls}
    failures = {url: error for url, future in futures.items() if (error := future.exception())}
    statuses = [future.result() for url, future in futures.items() if url not in failures]
    if not statuses:
        raise min(failures.values(), key=lambda error: isinstance(error, UnavailableError))
    problems = [problem for status in statuses for problem in status.problems]
    errors.update({url: str(error) for url, error in failures.items()})
    is_healthy = all(status.healthy for status in statuses)
    return replace(statuses[0], healthy=is_healthy, problems=list(dict.fromkeys(problems)))


def _get_coordinator_status(connection: Connection) -> "CoordinatorStatus":
    with connection.open_coordinator(**_CLIENT_OPTIONS) as coordinator:
        return coordinator.get_status()
