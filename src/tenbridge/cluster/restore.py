"""Restores a site from nothing: one plan for the site, then one installation per stopped node.

The plan fixes all that the backup does not, so every replica of a shard gets the same state.
"""

import asyncio
import fcntl
import os
import shutil
import time
from collections import defaultdict
from contextlib import ExitStack, closing, suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace
from rocksdict import Rdict, WriteBatch

from tenbridge.cluster.launcher import Launcher
from tenbridge.cluster.organisation import CONFIG_FILE
from tenbridge.cluster.state import load_cluster_state
from tenbridge.config import Consortium, NodeConfig, SiteEntry, load_config, load_consortium
from tenbridge.errors import (
    ConfigurationError,
    ConflictError,
    CorruptionError,
    TenbridgeError,
    UnavailableError,
)
from tenbridge.files import sync_path
from tenbridge.protocol.backup import (
    CONTROL_KEY,
    DOCUMENT_KEY_BYTES,
    POSITION_KEY,
    READ_VERSION_HISTORY,
    BackupSummary,
    ModelPart,
    ShardEntries,
    SiteHeader,
    VersionHistory,
    read_frame,
    read_frames,
    read_state_values,
    verify_backup,
)
from tenbridge.protocol.data_loss import DataLoss
from tenbridge.protocol.feature_levels import require_supported_level
from tenbridge.protocol.generations import GENERATION_DURATION_MS, get_generation
from tenbridge.protocol.method import Empty
from tenbridge.protocol.placement import SitePlacement, create_placement
from tenbridge.protocol.policy import RESTORE_REASON
from tenbridge.protocol.status import GET_NODE_STATUS
from tenbridge.protocol.versions import Manifest, RolloutRecord
from tenbridge.replication.host import get_group_directory
from tenbridge.replication.replica import create_empty_log
from tenbridge.rollout.signing import Verifier, decode_signed
from tenbridge.storage.database import open_database, translate_errors
from tenbridge.storage.document_store import start_restored_generation
from tenbridge.storage.generation import read_generation, write_generation
from tenbridge.storage.models import ModelStore
from tenbridge.storage.placement import (
    list_stored_shards,
    open_placement_file,
    read_placement,
    record_placement,
)
from tenbridge.storage.record_file import RECORD_FILE
from tenbridge.storage.shard_recovery import accept_installed_state
from tenbridge.storage.shard_state import ControlState
from tenbridge.storage.staging import STAGING_DIRECTORY, remove_staging_directory
from tenbridge.transport.network import Network

NODE_TIMEOUT_S = 2.0
COORDINATOR_TIMEOUT_S = 10.0

# Everything in a data directory that depends on row numbers or log positions. The audit log stays.
_SHARD_DATA = ("log", "indexes", "terms", "training", "documents")
_SHARD_FILES = (RECORD_FILE, "erasure.json")


class RestorePlan(msgspec.Struct, frozen=True):
    """`generation` is at least the plan's time in milliseconds since the epoch.

    A plan of release 0.2.0 has no `placement`, and then each node uses its own entry.
    """

    backup: BackupSummary
    generation: int
    history: VersionHistory
    placement: SitePlacement | None = None


def plan_restore(backup_path: Path, config_path: Path, *, use_coordinator: bool = True) -> RestorePlan:
    """`config_path` is any node's. The site must be down, so that it promises nothing after the plan."""
    config = load_config(config_path, NodeConfig)
    consortium = load_consortium(config)
    with backup_path.open("rb") as file:
        summary = verify_backup(file, check_weights=False)
    require_supported_level(summary.feature_level, backup_path)
    site = consortium.get_site(config.site)
    if (summary.site, summary.shard_count) != (site.name, site.shard_count):
        raise ConfigurationError(
            f"{backup_path} is of site={summary.site!r} with shard_count={summary.shard_count}, "
            f"not of site={site.name!r} with shard_count={site.shard_count}"
        )
    with backup_path.open("rb") as file:
        values = read_state_values(file, CONTROL_KEY).values()
        file.seek(0)
        positions = read_state_values(file, POSITION_KEY).values()
    controls = [msgspec.msgpack.decode(each, type=ControlState) for each in values]
    _verify_signatures(backup_path, controls, consortium)
    history = asyncio.run(_fetch_history(config, consortium, use_coordinator))
    placement = _select_placement(site, config.data_directory, controls)
    # This host's clock may be behind the times from which the site's earlier state is numbered.
    earlier_times_ms = [
        round(summary.latest_time * 1_000),
        placement.revision,
        _read_intact_generation(config.data_directory),
        decode_signed(history.record, RolloutRecord).get_closure_revision(site.name) if history.record else 0,
        *(get_generation(msgspec.msgpack.decode(each)[1]) * GENERATION_DURATION_MS for each in positions),
    ]
    generation = max(round(time.time() * 1_000), max(earlier_times_ms) + GENERATION_DURATION_MS)
    return RestorePlan(summary, generation, history, placement)


def _select_placement(site: SiteEntry, data_directory: Path, controls: list[ControlState]) -> SitePlacement:
    """Return the newest placement that this host knows, without its unfinished moves.

    An entry lacks a spare's takeover. The backup's placement counts only if the site still has those nodes.
    """
    newest = create_placement(site)
    saved = (open_placement_file(data_directory).value or {}).get(site.name)
    if saved and saved.shard_count == site.shard_count and saved.revision >= newest.revision:
        newest = saved
    names = {node.name for node in newest.nodes}
    for placement in filter(None, (control.placement for control in controls)):
        if placement.revision > newest.revision and {node.name for node in placement.nodes} == names:
            newest = placement
    settled = create_placement(newest.update_entry(site))
    # An erasure must still wait for a node without shards whose disk holds documents.
    nodes = tuple(
        replace(node, may_store_data=node.may_store_data or previous.may_store_data)
        for node, previous in zip(settled.nodes, newest.nodes, strict=True)
    )
    placements = filter(None, [saved, *(control.placement for control in controls)])
    unwiped_nodes = tuple(sorted({name for each in placements for name in each.unwiped_nodes}))
    return replace(settled, revision=newest.revision, nodes=nodes, unwiped_nodes=unwiped_nodes)


def _read_intact_generation(data_directory: Path) -> int:
    with suppress(CorruptionError):
        return read_generation(data_directory)
    return 0


def _verify_signatures(backup_path: Path, controls: list[ControlState], consortium: Consortium) -> None:
    """A site verifies its record and its manifests with one key, so the record stands for both."""
    verifier = Verifier(consortium.signing_public_key)
    for record in filter(None, (control.record for control in controls)):
        try:
            verifier.open_record(record)
        except CorruptionError as error:
            raise ConfigurationError(
                f"the model versions in {backup_path} do not match this consortium's signing_public_key; "
                "start the nodes, and save its documents with `tenbridge backup restore`"
            ) from error


def restore_local_site(
    launcher: Launcher, backup_path: Path, *, discard_data: bool, use_coordinator: bool, timeout_s: float
) -> RestorePlan:
    with backup_path.open("rb") as file:
        header = read_frame(file)[0].content
    state = load_cluster_state(launcher.directory)
    site = state.get_site(header.site if isinstance(header, SiteHeader) else None)
    nodes = [process for process in state.processes if (process.role, process.site) == ("node", site.name)]
    # Another node may have run under a later restore or placement than the first.
    newest_node = max(nodes, key=lambda node: _read_newest_revision(Path(node.data_directory), site.name))
    plan = plan_restore(
        backup_path, Path(newest_node.kit_directory) / CONFIG_FILE, use_coordinator=use_coordinator
    )
    nodes = [node for node in nodes if plan.placement and plan.placement.get_node(node.name)]
    if not discard_data:
        for node in nodes:
            _require_no_documents(Path(node.data_directory))
    # This ends paused nodes, and workers that a killed node has left behind.
    launcher.stop_processes([node.name for node in nodes], grace_period_s=0)
    for node in nodes:
        install_backup(backup_path, Path(node.kit_directory) / CONFIG_FILE, plan, discard_data=discard_data)
    for node in nodes:
        launcher.start_process(node.name, timeout_s)
    return plan


def _read_newest_revision(data_directory: Path, site_name: str) -> int:
    saved = (open_placement_file(data_directory).value or {}).get(site_name)
    return max(_read_intact_generation(data_directory), saved.revision if saved else 0)


def _require_no_documents(data_directory: Path) -> None:
    if any(data_directory.glob("documents/shard-*")):
        raise ConflictError(
            f"data_directory={data_directory} holds documents, which may be newer than the backup; "
            "pass --discard-data to replace them"
        )


def install_backup(backup_path: Path, config_path: Path, plan: RestorePlan, *, discard_data: bool) -> None:
    """Give a stopped node its shards. Its former data goes only after the whole backup has been read."""
    require_supported_level(plan.backup.feature_level, backup_path)
    config = load_config(config_path, NodeConfig)
    site = load_consortium(config).get_site(config.site)
    placement = plan.placement or create_placement(site)
    if (plan.backup.site, plan.backup.shard_count) != (site.name, site.shard_count):
        raise ConfigurationError(
            f"name={config.name!r} is not a node of the plan's site={plan.backup.site!r} with "
            f"shard_count={plan.backup.shard_count}"
        )
    if (node := placement.get_node(config.name)) is None:
        raise ConfigurationError(
            f"name={config.name!r} is not among the plan's nodes; if the site still has this node, create "
            "a new plan on this host, and install it on every node"
        )
    directory = config.data_directory
    owner_id = next(each for each in (directory, *directory.parents) if each.exists()).stat().st_uid
    if os.geteuid() == 0 and owner_id != 0:
        raise ConfigurationError(
            f"the node could not open files that root creates in data_directory={directory}; "
            f"run the command as that directory's owner, with sudo -u '#{owner_id}'"
        )
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    with (directory / "lock").open("w") as lock_file:
        try:
            fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError as error:
            raise ConflictError(f"name={config.name!r} is running; stop it first") from error
        if (owner := read_placement(directory)) and owner.site != site.name and list_stored_shards(directory):
            raise ConflictError(
                f"data_directory={directory} holds shards of {owner}, not of site={site.name!r}"
            )
        if not discard_data:
            _require_no_documents(directory)
        if (generation := _read_intact_generation(directory)) > plan.generation:
            raise ConflictError(
                f"name={config.name!r} has generation={generation}, which is newer than the plan's "
                f"generation={plan.generation}; create a new plan on this host, and install it on every node"
            )
        if generation == plan.generation and (directory / RECORD_FILE).exists():
            raise ConflictError(
                f"name={config.name!r} has run since it got the plan's generation={plan.generation}; "
                "create a new plan, and install it on every node"
            )
        staging = directory / STAGING_DIRECTORY
        remove_staging_directory(directory)
        try:
            terms = _unpack_backup(backup_path, plan, node.shards, staging, ModelStore(directory / "models"))
            discard_shard_data(directory)
            record_placement(directory, site, config.name)
            # It supersedes the placements in the backup, and those that other processes remember.
            placement = replace(placement, revision=plan.generation)
            open_placement_file(directory).write_value({site.name: placement})
            write_generation(directory, plan.generation)
            staging.rename(directory / "documents")
            sync_path(directory)
            for shard, term in terms.items():
                create_empty_log(get_group_directory(directory / "log", shard), term)
        finally:
            remove_staging_directory(directory)


def discard_shard_data(data_directory: Path) -> None:
    for path in map(data_directory.joinpath, _SHARD_DATA):
        if path.exists():
            shutil.rmtree(path)
    for name in _SHARD_FILES:
        (data_directory / name).unlink(missing_ok=True)
    write_generation(data_directory, 0)


async def _fetch_history(config: NodeConfig, consortium: Consortium, use_coordinator: bool) -> VersionHistory:
    with closing(Network(config, consortium)) as network:
        calls = [
            peer.call(GET_NODE_STATUS, Empty(), NODE_TIMEOUT_S)
            for peer in network.get_site(config.site).peers
        ]
        replies = await asyncio.gather(*calls, return_exceptions=True)
        if running := [reply.name for reply in replies if not isinstance(reply, BaseException)]:
            raise ConflictError(
                f"stop every node of site={config.site!r} first; running: {', '.join(running)}"
            )
        if not use_coordinator:
            return VersionHistory()
        failures = []
        for coordinator in consortium.coordinators:
            try:
                peer = network.get_peer(coordinator.name)
                history = await peer.call(READ_VERSION_HISTORY, Empty(), COORDINATOR_TIMEOUT_S)
            except TenbridgeError as error:
                failures.append(f"{coordinator.name}: {error}")
                continue
            verifier = Verifier(consortium.signing_public_key)
            for signed in history.manifests:
                verifier.open_manifest(signed)
            return history
    raise UnavailableError(
        f"no coordinator supplied the version history ({'; '.join(failures)}). "
        "If the whole consortium is being restored, pass --without-coordinator"
    )


def _unpack_backup(
    backup_path: Path, plan: RestorePlan, shards: tuple[int, ...], directory: Path, models: ModelStore
) -> dict[int, int]:
    """Return the first term of each shard's new generation."""
    model_parts: defaultdict[str, list[bytes]] = defaultdict(list)
    with ExitStack() as resources, translate_errors(directory):
        databases: dict[int, Rdict] = {}
        directory.mkdir()
        for shard in shards:
            path = directory / f"shard-{shard}" / "0"
            path.mkdir(parents=True)
            databases[shard] = resources.enter_context(closing(open_database(path)))
        for page, _ in read_frames(resources.enter_context(backup_path.open("rb"))):
            if page.backup_id != plan.backup.backup_id:
                raise ConfigurationError(
                    f"{backup_path} has backup_id={page.backup_id}; the plan is for {plan.backup.backup_id}"
                )
            if isinstance(content := page.content, ModelPart):
                model_parts[content.sha256].append(content.content)
            elif isinstance(content, ShardEntries) and content.shard in databases:
                batch = WriteBatch(raw_mode=True)
                for key, value in content.entries:
                    if content.section == "documents":
                        key = key[:DOCUMENT_KEY_BYTES]
                    batch.put(
                        key, _update_control(value, content.shard, plan) if key == CONTROL_KEY else value
                    )
                databases[content.shard].write(batch)
        generation = plan.generation // GENERATION_DURATION_MS
        terms = {shard: start_restored_generation(each, generation) for shard, each in databases.items()}
        for shard, database in databases.items():
            accept_installed_state(database, get_generation(terms[shard]))
            database.flush()
    for path in [*directory.iterdir(), directory]:
        sync_path(path)
    for sha256, parts in model_parts.items():
        # A node downloads the weights that it lacks from a coordinator.
        with suppress(CorruptionError):
            models.add(b"".join(parts), sha256)
    return terms


def _update_control(encoded: bytes, shard: int, plan: RestorePlan) -> bytes:
    """Documents return to the backup's time. Versions and reserved numbers must not (P5, P6)."""
    control, history = msgspec.msgpack.decode(encoded, type=ControlState), plan.history
    if history.record is not None:
        own_record = decode_signed(control.record, RolloutRecord) if control.record else None
        if decode_signed(history.record, RolloutRecord).supersedes(own_record):
            control.record = history.record
    if shard == 0:
        for reservation in history.reservations:
            control.witness.reserve_number(reservation)
        for signed in history.manifests:
            manifest = decode_signed(signed, Manifest)
            control.witness.manifests.setdefault(manifest.model.version, signed)
            if manifest.rejection_reason is None:
                # A leader whose registry was lost may have counted this site's fence.
                control.fenced_below = max(control.fenced_below, manifest.model.version)
        loss = DataLoss(RESTORE_REASON, str(plan.generation), suspends_tokens=True)
        control.close_site(loss, plan.generation)
    return msgspec.msgpack.encode(control)
