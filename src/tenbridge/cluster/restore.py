"""Restores a site from nothing: one plan for the site, then one installation per stopped node.

The plan fixes all that the backup does not, so every replica of a shard gets the same state.
"""

import asyncio
import fcntl
import shutil
import time
from collections import defaultdict
from contextlib import ExitStack, closing, suppress
from pathlib import Path

import msgspec
from rocksdict import Rdict, WriteBatch

from tenbridge.cluster.launcher import Launcher
from tenbridge.cluster.organisation import CONFIG_FILE
from tenbridge.cluster.state import load_cluster_state
from tenbridge.config import Consortium, NodeConfig, load_config, load_consortium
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
from tenbridge.protocol.placement import create_placement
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
    """`generation` is the plan's time in milliseconds since the epoch."""

    backup: BackupSummary
    generation: int
    history: VersionHistory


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
    _verify_signatures(backup_path, consortium)
    history = asyncio.run(_fetch_history(config, consortium, use_coordinator))
    return RestorePlan(summary, time.time_ns() // 1_000_000, history)


def _verify_signatures(backup_path: Path, consortium: Consortium) -> None:
    """A site verifies its record and its manifests with one key, so the record stands for both."""
    verifier = Verifier(consortium.signing_public_key)
    with backup_path.open("rb") as file:
        controls = read_state_values(file, CONTROL_KEY).values()
    for record in filter(None, (msgspec.msgpack.decode(each, type=ControlState).record for each in controls)):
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
    config_paths = [Path(node.kit_directory) / CONFIG_FILE for node in nodes]
    plan = plan_restore(backup_path, config_paths[0], use_coordinator=use_coordinator)
    if not discard_data:
        for node in nodes:
            _require_no_documents(Path(node.data_directory))
    # This ends paused nodes, and workers that a killed node has left behind.
    launcher.stop_processes([node.name for node in nodes], grace_period_s=0)
    for config_path in config_paths:
        install_backup(backup_path, config_path, plan, discard_data=discard_data)
    for node in nodes:
        launcher.start_process(node.name, timeout_s)
    return plan


def _require_no_documents(data_directory: Path) -> None:
    if any(data_directory.glob("documents/shard-*")):
        raise ConflictError(
            f"data_directory={data_directory} holds documents, which may be newer than the backup; "
            "pass --discard-data to replace them"
        )


def _has_run_generation(data_directory: Path, generation: int) -> bool:
    with suppress(CorruptionError):
        return read_generation(data_directory) == generation and (data_directory / RECORD_FILE).exists()
    return False


def install_backup(backup_path: Path, config_path: Path, plan: RestorePlan, *, discard_data: bool) -> None:
    """Give a stopped node its shards. Its former data goes only after the whole backup has been read."""
    require_supported_level(plan.backup.feature_level, backup_path)
    config = load_config(config_path, NodeConfig)
    site = load_consortium(config).get_site(config.site)
    shards = next((node.shards for node in site.nodes if node.name == config.name), None)
    if shards is None or plan.backup.site != site.name:
        raise ConfigurationError(
            f"name={config.name!r} is not a node of the plan's site={plan.backup.site!r}"
        )
    directory = config.data_directory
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
        if _has_run_generation(directory, plan.generation):
            raise ConflictError(
                f"name={config.name!r} has run since it got the plan's generation={plan.generation}; "
                "create a new plan, and install it on every node"
            )
        staging = directory / STAGING_DIRECTORY
        remove_staging_directory(directory)
        try:
            terms = _unpack_backup(backup_path, plan, shards, staging, ModelStore(directory / "models"))
            discard_shard_data(directory)
            record_placement(directory, site, config.name)
            # It supersedes the placements in the backup, and those that other processes remember.
            placement = msgspec.structs.replace(create_placement(site), revision=plan.generation)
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
