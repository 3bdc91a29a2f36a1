"""Wires a node process together."""

import asyncio
import fcntl
import logging
from functools import partial
from pathlib import Path

from tenbridge.audit.copying import AuditCopier
from tenbridge.audit.log import AuditLog
from tenbridge.background_budget import BackgroundBudget
from tenbridge.config import Consortium, NodeConfig, prepare_process
from tenbridge.errors import ConfigurationError
from tenbridge.node.builds.assignments import AssignmentSharing
from tenbridge.node.builds.backfill import Backfill
from tenbridge.node.builds.embedding import RowEmbedder
from tenbridge.node.builds.local_backfill import LocalBackfill
from tenbridge.node.builds.samples import SiteSampler, create_sample_pacer
from tenbridge.node.builds.segment_sharing import SegmentSharing
from tenbridge.node.builds.segments import IndexMaintenance
from tenbridge.node.builds.stolen_time import StolenTimeMeter
from tenbridge.node.builds.term_indexing import TermMaintenance
from tenbridge.node.builds.training import TrainingService
from tenbridge.node.builds.training_policy import TrainingPolicy
from tenbridge.node.documents.access_requests import ForeignAccessService, ShardAccessService
from tenbridge.node.documents.backup import BackupService
from tenbridge.node.documents.case_deletion import CaseDeletionService
from tenbridge.node.documents.legacy_chunks import LegacyChunkService
from tenbridge.node.documents.load_lookups import LoadLookupService
from tenbridge.node.documents.lookups import DocumentLookupService
from tenbridge.node.documents.restore import RestoreService
from tenbridge.node.documents.service import DocumentService
from tenbridge.node.maintenance.audit_copies import AuditCopyService
from tenbridge.node.maintenance.clock_exchange import ClockExchange
from tenbridge.node.maintenance.erasure import ErasureService
from tenbridge.node.maintenance.erasure_pass import Eraser
from tenbridge.node.maintenance.health import NodeHealth
from tenbridge.node.maintenance.hosting import ShardHosting
from tenbridge.node.maintenance.leadership import LeadershipBalancer
from tenbridge.node.maintenance.placement_control import PlacementController
from tenbridge.node.maintenance.placement_reports import PlacementReporter
from tenbridge.node.maintenance.repair import DatabaseRepair
from tenbridge.node.maintenance.restarts import NodeRestart
from tenbridge.node.maintenance.scrubbing import VectorScrubber
from tenbridge.node.search.service import SearchService
from tenbridge.node.state.data_loss import DataLossGuard
from tenbridge.node.state.feature_level import FeatureLevelService
from tenbridge.node.state.models import NodeModels
from tenbridge.node.state.placement import PlacementRecorder, check_placement, select_min_generation
from tenbridge.node.state.policy import PolicyService
from tenbridge.node.state.positions import PositionService
from tenbridge.node.state.readmission import ReadmissionService
from tenbridge.node.state.reserved_ids import check_reserved_ids
from tenbridge.node.state.rollout import SiteControl
from tenbridge.node.state.shards import LocalShards
from tenbridge.node.state.sharing import SharingService
from tenbridge.node.state.versions import VersionSlots
from tenbridge.node.status import StatusService
from tenbridge.node.watches.registry import WatchRegistry
from tenbridge.node.watches.scans import WatchScanService
from tenbridge.node.worker.client import WorkerClient
from tenbridge.operations.metrics import ProcessMonitor
from tenbridge.operations.reloading import Reloader
from tenbridge.placement.following import PlacementFollower
from tenbridge.protocol.audit import READ_AUDIT
from tenbridge.rollout.signing import Verifier
from tenbridge.service import TaskSet, run_service
from tenbridge.storage.feature_level import FeatureLevelFile
from tenbridge.storage.placement import list_stored_shards
from tenbridge.storage.staging import remove_staging_directory
from tenbridge.storage.verification import cancel_verifications
from tenbridge.transport.network import Network

logger = logging.getLogger(__name__)


def run(config_path: Path) -> None:
    config, consortium = prepare_process(config_path, NodeConfig)
    site = consortium.get_site(config.site)
    if config.name not in [node.name for node in site.nodes]:
        raise ConfigurationError(f"name={config.name!r} is not a node of site={config.site!r}")
    with (config.data_directory / "lock").open("w") as lock_file:
        try:
            fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError as error:
            raise ConfigurationError(f"data_directory={config.data_directory} is in use") from error
        level_file = FeatureLevelFile(config.data_directory)
        check_reserved_ids(config.data_directory)
        check_placement(config.data_directory, site, config.name)
        remove_staging_directory(config.data_directory)
        run_service(config.name, partial(_serve, config_path, config, consortium, level_file))


async def _serve(
    config_path: Path,
    config: NodeConfig,
    consortium: Consortium,
    level_file: FeatureLevelFile,
    stop_requested: asyncio.Event,
) -> None:
    network = Network(config, consortium)
    audit = AuditLog(config)
    level_file.on_unsupported_level = stop_requested.set
    restart = NodeRestart(network, config.data_directory, level_file, stop_requested)
    async with audit.run_writer():
        needs_restart = await _run_services(
            config_path, config, consortium, network, audit, level_file, restart
        )
    if needs_restart:
        await restart.restart_process()


async def _run_services(
    config_path: Path,
    config: NodeConfig,
    consortium: Consortium,
    network: Network,
    audit: AuditLog,
    level_file: FeatureLevelFile,
    restart: NodeRestart,
) -> bool:
    """Return whether the process must restart: for a corrupt database, a generation or other shards."""
    directory, settings = config.data_directory, consortium.settings
    tasks = TaskSet()
    reloader = Reloader(config_path, config, network, tasks)
    follower = PlacementFollower(network, directory, tasks)
    if not list_stored_shards(directory):
        await follower.poll_all_nodes(config.site)
        await follower.save_placements()
    PlacementRecorder(directory, network.get_site(config.site), config.name, tasks)
    shards = LocalShards(network, consortium.get_site(config.site), directory, settings.lease_duration_s)
    restart.restore_records(shards)
    budget = BackgroundBudget()
    # An erasure waits for snapshot transfers.
    snapshot_timeout_s = min(settings.rollout_timeout_s, settings.erasure_deadline_s)
    entry, placement = consortium.get_site(config.site), network.get_site(config.site).placement
    for replica in shards.replicas.values():
        replica.log.require_generation(select_min_generation(config, entry, placement, replica.shard))
        replica.log.transfers.pace_chunk = budget.create_pacer(snapshot_timeout_s).pace_step
    models = NodeModels(network, consortium, directory / "models", budget)
    verifier = Verifier(consortium.signing_public_key)
    slots = VersionSlots(shards, models, verifier, directory, settings)
    terms = TermMaintenance(shards, directory / "terms", budget.create_pacer(settings.rollout_timeout_s))
    await asyncio.gather(slots.start(tasks), terms.start(tasks))
    worker = WorkerClient(config.name, tasks)
    loss_guard = DataLossGuard(network, shards, tasks)
    hosting = ShardHosting(
        network, follower, shards, slots, loss_guard, directory, tasks, restart.request_end
    )
    PlacementController(network, follower, shards, tasks)
    sampler = SiteSampler(network, shards, loss_guard, create_sample_pacer(budget, settings.round_timeout_s))
    PositionService(network, shards, tasks)
    ReadmissionService(network, shards, tasks)
    FeatureLevelService(network, shards, level_file, tasks)
    ClockExchange(network, shards, level_file, directory, tasks)
    control = SiteControl(network, shards, models, verifier, loss_guard, tasks)
    embedder = RowEmbedder(network, shards, models, worker, slots, settings, budget)
    sharing = SegmentSharing(
        network, shards, slots.directory, budget.create_pacer(settings.rollout_timeout_s)
    )
    local_backfill = LocalBackfill(shards, slots, embedder, worker, sharing, budget, tasks)
    backfill = Backfill(network, shards, embedder, local_backfill, tasks)
    health = NodeHealth(shards, slots, backfill, worker, tasks)
    sharing.is_build_stalled = health.is_build_stalled
    sharing.is_machine_slow = StolenTimeMeter(tasks).is_machine_slow
    assignments = AssignmentSharing(network, shards, slots.directory, worker)
    indexes = IndexMaintenance(shards, models, sampler, worker, sharing, assignments, tasks)
    eraser = Eraser(shards, slots, indexes, terms, sharing, local_backfill, directory)
    erasure = ErasureService(
        network, shards, hosting, eraser, audit, directory, settings.erasure_deadline_s, tasks
    )
    documents = DocumentService(network, shards, slots, control, loss_guard, budget, tasks)
    LoadLookupService(network, shards)
    backups = BackupService(network, shards, loss_guard, tasks)
    RestoreService(network, shards, control, documents, loss_guard, tasks)
    CaseDeletionService(network, shards, control)
    LegacyChunkService(network, shards, DocumentLookupService(network, shards), tasks)
    policy = PolicyService(network, shards, directory, tasks)
    SharingService(network, shards, tasks)
    SearchService(network, consortium, shards, control, policy, audit, budget)
    ForeignAccessService(network, audit)
    ShardAccessService(network, shards, loss_guard)
    WatchRegistry(network, shards, tasks)
    WatchScanService(network, shards, policy, audit)
    monitor = ProcessMonitor(directory, level_file, network, reloader, audit)
    AuditCopier(audit, network.get_site(config.site), tasks)
    AuditCopyService(network, audit, tasks)
    network.register(READ_AUDIT, lambda _, query: audit.read_chunk(query))
    training_policy = TrainingPolicy(network, reloader.config, shards, tasks)
    training = TrainingService(
        network, reloader.config, network.consortium, training_policy, sampler, worker, models
    )
    reloader.callbacks += [training.apply_config, training_policy.apply_config]
    activities = {"in a training round": training.is_training, "exporting a backup": backups.is_exporting}
    reporter = PlacementReporter(network, hosting, shards, slots, control, activities, erasure, tasks)
    StatusService(
        network, shards, slots, backfill, embedder, indexes, erasure, monitor, health, reporter, models.relay
    )
    leadership = LeadershipBalancer(shards, health, tasks)
    VectorScrubber(shards, tasks)
    repair = DatabaseRepair(network, shards, tasks, restart.request_end)

    replication = tasks.spawn(shards.host.run(), "replication")
    replication.add_done_callback(lambda _: restart.request_end())
    try:
        await network.listen(config.listen_address)
        logger.info("listening on %s with shards %s", config.listen_address, sorted(shards.replicas))
        await restart.wait_for_end()
        if not replication.done():
            await asyncio.gather(leadership.transfer_leadership(), restart.drain_searches())
            await restart.poll_nodes(shards)
        has_failed = replication.done()
        if not has_failed:
            await restart.stop_replication(shards)
    finally:
        network.close()
        cancel_verifications()
        await tasks.close()
    if not has_failed:
        shards.flush_databases()
    level_file.check_learned_level()
    if has_failed and not (repair.is_repair_needed() or shards.is_restart_needed):
        raise SystemExit(1)
    return has_failed or repair.is_restart_requested or hosting.is_restart_requested
