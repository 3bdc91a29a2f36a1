"""Adds and removes a site's nodes while it serves. The site moves the replicas, also if the command ends."""

import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from tenbridge.client import Client
from tenbridge.cluster.descriptions import NodeDescription, SiteDescription
from tenbridge.cluster.launcher import Launcher
from tenbridge.cluster.organisation import CONSORTIUM_FILE, PUBLIC_MODE, OrganisationDirectory
from tenbridge.cluster.ports import LOOPBACK_HOST, PortReservation
from tenbridge.cluster.provisioning import check_site_description, provision_site
from tenbridge.cluster.restore import discard_shard_data
from tenbridge.cluster.state import load_cluster_state
from tenbridge.config import Consortium, SiteEntry, load_config
from tenbridge.errors import (
    ConfigurationError,
    ConflictError,
    DeadlineExceededError,
    NotFoundError,
    UnavailableError,
    UnexpectedResponseError,
    UnsupportedMethodError,
)
from tenbridge.files import write_atomically
from tenbridge.protocol.api import StatusResponse
from tenbridge.protocol.placement import PlacementStatus, SitePlacement

POLL_INTERVAL_S = 0.5

ProgressCallback = Callable[[PlacementStatus], None]


def open_admin_client(site: SiteDescription, directory: OrganisationDirectory) -> Client:
    urls = [gateway.url for gateway in site.gateways]
    return Client(urls, directory.load_tokens().secrets["admin"], directory.ca_file)


def start_resize(
    site: SiteDescription, directory: OrganisationDirectory, consortium_file: Path = Path(CONSORTIUM_FILE)
) -> int:
    """Request the described nodes, create the kits of the new ones, and return the placement's revision.

    `consortium_file` is relative to each kit.
    """
    check_site_description(site, directory, changes_nodes=True)
    installed_file = _find_installed_file(directory, consortium_file)
    listed_names = [node.name for node in load_config(installed_file, Consortium).get_site(site.name).nodes]
    with open_admin_client(site, directory) as client:
        _require_listed_node(site, client.get_status(), listed_names, directory)
        placement = client.resize_site({node.name: node.address for node in site.nodes}, site.spare_count)
    _record_placement(directory, placement)
    provision_site(site, directory, consortium_file, changes_nodes=True)
    for node in site.nodes:
        if not (path := directory.kits_directory / node.name / consortium_file).exists():
            write_atomically(path, installed_file.read_bytes(), PUBLIC_MODE)
    return placement.revision


def _require_listed_node(
    site: SiteDescription, status: StatusResponse, listed_names: list[str], directory: OrganisationDirectory
) -> None:
    """A dead node suffices only if the resize removes no listed one that answers."""
    kept_names = {node.name for node in site.nodes}.intersection(listed_names)
    answering_names = {node.name for node in status.nodes if node.reachable}.intersection(listed_names)
    if not kept_names or (answering_names and answering_names.isdisjoint(kept_names)):
        raise ConfigurationError(
            f"other members find site={site.name!r} through nodes={listed_names}; keep one of them that "
            f"answers, until every member has installed a consortium file with {directory.entry_file}"
        )


def finish_resize(
    site: SiteDescription,
    directory: OrganisationDirectory,
    revision: int,
    timeout_s: float,
    report_progress: ProgressCallback,
) -> PlacementStatus:
    """Wait for the moves that `start_resize` has requested, and record their result in the kits."""
    deadline, blockers = time.monotonic() + timeout_s, ["no gateway answers"]
    with open_admin_client(site, directory) as client:
        while True:
            with suppress(UnavailableError, DeadlineExceededError):
                if (status := client.get_status().placement) and status.revision >= revision:
                    _require_described_nodes(site, status)
                    if not status.is_moving:
                        _record_placement(
                            directory, SitePlacement(status.revision, site.shard_count, status.nodes)
                        )
                        return status
                    blockers = status.blockers
                    report_progress(status)
            if time.monotonic() >= deadline:
                raise DeadlineExceededError(
                    f"the moves continue after timeout={timeout_s:g} s, with blockers={blockers}; "
                    "repeat the command to wait for them"
                )
            time.sleep(POLL_INTERVAL_S)


def _require_described_nodes(site: SiteDescription, status: PlacementStatus) -> None:
    names = sorted(node.name for node in status.nodes if not node.is_leaving)
    if names != sorted(node.name for node in site.nodes):
        raise ConflictError(
            f"a later resize or restore has superseded this one, and the site has nodes={names}; "
            "stop and wipe none of them"
        )


def _find_installed_file(directory: OrganisationDirectory, consortium_file: Path) -> Path:
    for node in load_config(directory.entry_file, SiteEntry).nodes:
        if (path := directory.kits_directory / node.name / consortium_file).exists():
            return path
    raise ConfigurationError(f"no kit in {directory.kits_directory} has a {CONSORTIUM_FILE}")


def _record_placement(directory: OrganisationDirectory, placement: SitePlacement) -> None:
    """The entry lacks the state of the moves, so the site's own placement must supersede it."""
    entry = directory.load_entry()
    if isinstance(entry, SiteEntry) and placement.revision > entry.placement_revision + 1:
        directory.write_entry(
            replace(placement.update_entry(entry), placement_revision=placement.revision - 1)
        )


def resize_local_site(
    launcher: Launcher, site_name: str, node_count: int, timeout_s: float, report_progress: ProgressCallback
) -> PlacementStatus:
    """The site keeps its number of spares. The audit logs of the removed nodes stay."""
    state = load_cluster_state(launcher.directory)
    state.get_site(site_name)
    with launcher.hold_lock(f"resize-{site_name}"), PortReservation() as reservation:
        layout = launcher.load_layout()
        previous, directory = layout.get_site(site_name), layout.get_organisation_directory(site_name)
        with open_admin_client(previous, directory) as client:
            status = client.get_status()
        nodes = _select_nodes(status, directory, node_count + previous.spare_count, reservation)
        site = replace(previous, nodes=nodes)
        revision = start_resize(site, directory, Path(state.consortium_file))
        added_nodes = [node for node in nodes if node not in previous.nodes]
        launcher.update_site(replace(previous, nodes=(*previous.nodes, *added_nodes)))
        started_names = {process.name for process in state.processes}
        launcher.start_processes([node.name for node in nodes if node.name not in started_names])
        placement = finish_resize(site, directory, revision, timeout_s, report_progress)
        remaining_names = {node.name for node in placement.nodes}
        removed_names = [node.name for node in previous.nodes if node.name not in remaining_names]
        launcher.stop_processes(removed_names)
        for name in removed_names:
            if (site.data_directory / name).exists():
                discard_shard_data(site.data_directory / name)
        launcher.update_site(site)
        with open_admin_client(site, directory) as client:
            confirm_wiped_nodes(client, removed_names)
    return placement


def confirm_wiped_nodes(client: Client, names: list[str]) -> None:
    # A gateway of the previous release has no such route, and its site lists no unwiped node.
    with suppress(NotFoundError, UnexpectedResponseError, UnsupportedMethodError):
        for name in names:
            client.confirm_wiped_node(name)


def _select_nodes(
    status: StatusResponse, directory: OrganisationDirectory, total_count: int, reservation: PortReservation
) -> tuple[NodeDescription, ...]:
    """Remove dead nodes first, then the newest. No name is used again, as processes may know its address."""
    if status.placement is None:
        raise UnavailableError(f"no node of site={status.site!r} answers")
    answering_names = {node.name for node in status.nodes if node.reachable}
    dead_nodes = [
        node for node in status.placement.nodes if node.may_store_data and node.name not in answering_names
    ]
    candidates = [node for node in status.placement.nodes if node.target_shards or node not in dead_nodes]
    kept_nodes = sorted(candidates, key=lambda node: (node.is_leaving, node in dead_nodes))[:total_count]
    nodes = [
        NodeDescription(name=node.name, address=node.address) for node in candidates if node in kept_nodes
    ]
    prefix = f"{status.site}-node-"
    used_names = {kit.name for kit in directory.list_kits()} | {node.name for node in status.placement.nodes}
    next_index = 1 + max(int(name.removeprefix(prefix)) for name in used_names if name.startswith(prefix))
    for index, port in enumerate(reservation.allocate_ports(total_count - len(nodes)), next_index):
        nodes.append(NodeDescription(name=f"{prefix}{index}", address=f"{LOOPBACK_HOST}:{port}"))
    return tuple(nodes)
