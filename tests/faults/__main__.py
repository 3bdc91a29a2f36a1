"""Checks docs/reference/guarantees.md under faults. The exit code is 1 if a check fails."""

import argparse
import asyncio
import os
import shutil
import sys
from contextlib import nullcontext
from functools import partial
from pathlib import Path

import msgspec

from tests.faults import disks
from tests.faults.audit_trail import AuditedMachine
from tests.faults.backup_workload import restore_backups
from tests.faults.cluster_file import load_cluster_file
from tests.faults.conditions import RELEASED_FIELDS
from tests.faults.deaths import DeathInjector
from tests.faults.demotion import DemotionInjector, RandomDemotionInjector
from tests.faults.document_workload import WorkloadSize
from tests.faults.failover import FailoverInjector
from tests.faults.history import Parameters, Recorder, load_history
from tests.faults.injector import ExternalInjector
from tests.faults.inspection import create_leak_patterns, inspect_contents, inspect_indexes
from tests.faults.machine import Machine, enter_private_namespaces
from tests.faults.registers import SEARCHABLE_WITHIN_S
from tests.faults.report import check_history
from tests.faults.runner import record_run
from tests.faults.schedule import LocalInjector
from tests.faults.sharing_races import SharingRaceInjector, SharingRaceWorkload
from tests.faults.sharing_workload import record_sharing_run
from tests.faults.upgrades import RandomUpgradeInjector, UpgradeInjector
from tests.faults.watch_workload import record_watch_run
from tests.process.support import apply_patches

# Small weights, builds that last seconds, and activation without a late site after a few seconds.
SETTINGS = {"encoder_buckets": 4096, "reembed_rate_limit": 2000, "rollout_timeout_s": 8}
# Shorter than many faults, so that a node returns during its own repair.
REPAIR_DELAY_S = 4


def parse_arguments():
    workload = argparse.ArgumentParser(add_help=False)
    workload.add_argument("output_directory", type=Path, help="a new directory for the history and report")
    workload.set_defaults(spares=0, backups=False)
    workload.add_argument("--seed", type=int, default=0)
    workload.add_argument("--duration", type=float, default=120, help="seconds of faults")
    workload.add_argument("--documents", type=int, default=4000, help="initial documents per site")
    workload.add_argument("--writers", type=int, default=4, help="per site; each sends up to 4 writes/s")
    workload.add_argument(
        "--searchers", type=int, default=2, help="per gateway; each sends up to 3 searches/s"
    )
    workload.add_argument("--large-k", action="store_true", help="add overlapping searches with k >= 64")
    scenario = workload.add_mutually_exclusive_group()
    scenario.add_argument("--cursors", action="store_true", help="add searches that follow their cursors")
    scenario.add_argument("--sharing", action="store_true", help="run the share filter workload instead")
    scenario.add_argument("--watches", action="store_true", help="run the workload of watches instead")
    workload.add_argument("--erasures", action="store_true", help="with --watches, one site erases")
    workload.add_argument("--listings", action="store_true", help="add listings of each site's documents")
    workload.add_argument("--tokens", action="store_true", help="add named tokens and their revocations")
    workload.add_argument("--full-recall", action="store_true", help="the consortium has recall_target=1")
    workload.add_argument("--abstaining-sites", type=int, default=0, help="so many opt out of training")
    workload.add_argument("--min-cutovers", type=int, default=1)
    workload.add_argument("--min-coverage", type=float, default=0.6, help="the consortium's setting")
    workload.add_argument("--round-timeout", type=float, default=30, help="the consortium's round_timeout_s")
    topology = argparse.ArgumentParser(add_help=False, parents=[workload])
    topology.add_argument(
        "--audit", action="store_true", help="add crashes after responses; check audit logs"
    )
    topology.add_argument("--skewed-clocks", action="store_true", help="each start of a node steps its clock")
    topology.add_argument("--local-backfill", action="store_true", help="each node embeds every new version")
    topology.add_argument("--sites", type=int, default=4)
    topology.add_argument("--shards", type=int, default=4)
    topology.add_argument("--gateway-processes", type=int, default=1, help="each gateway's min_processes")
    topology.add_argument("--coordinators", type=int, default=3, help="more than one need etcd on PATH")

    parser = argparse.ArgumentParser(prog="python -m tests.faults", description=__doc__)
    commands = parser.add_subparsers(required=True)
    command = commands.add_parser("run", parents=[topology], help="random faults on a new local cluster")
    command.add_argument("--nodes-per-site", type=int, default=4)
    command.add_argument("--spares", type=int, default=0, help="per site; replicas then move all the time")
    command.add_argument("--unprivileged", action="store_true", help="no partitions and no full disks")
    command.add_argument("--backups", action="store_true", help="add backups; restore some afterwards")
    command.add_argument("--slow-disks", action="store_true", help="also delay single processes' fsync calls")
    injector = command.add_mutually_exclusive_group()
    injector.add_argument(
        "--demotions",
        action="store_const",
        const=RandomDemotionInjector,
        dest="injector_type",
        help="also fail a node after another has been absent for long",
    )
    injector.add_argument(
        "--upgrades",
        action="store_const",
        const=RandomUpgradeInjector,
        dest="injector_type",
        help="also upgrade, downgrade and finalise",
    )
    command.set_defaults(function=run_locally, injector_type=LocalInjector)
    command = commands.add_parser("races", parents=[topology], help="change sharing beside stale replicas")
    command.set_defaults(
        function=run_locally,
        injector_type=SharingRaceInjector,
        nodes_per_site=6,
        unprivileged=False,
        slow_disks=False,
    )
    command = commands.add_parser("upgrade", parents=[topology], help="a rolling upgrade without faults")
    command.set_defaults(
        function=run_locally,
        injector_type=UpgradeInjector,
        nodes_per_site=3,
        unprivileged=True,
        slow_disks=False,
    )
    command = commands.add_parser("demotion", parents=[topology], help="time crashes beside a dead node")
    command.set_defaults(
        function=run_locally,
        injector_type=DemotionInjector,
        nodes_per_site=3,
        unprivileged=True,
        slow_disks=False,
    )
    command = commands.add_parser("deaths", parents=[topology], help="kill a node for good during resizes")
    command.set_defaults(
        function=run_locally,
        injector_type=DeathInjector,
        nodes_per_site=3,
        spares=3,
        unprivileged=True,
        slow_disks=False,
    )
    command = commands.add_parser(
        "failover", parents=[topology], help="time failovers on a new local cluster"
    )
    command.set_defaults(
        function=run_locally,
        injector_type=FailoverInjector,
        nodes_per_site=3,
        unprivileged=True,
        slow_disks=False,
    )
    command = commands.add_parser(
        "observe", parents=[workload], help="use an empty cluster; inject no faults"
    )
    command.add_argument("--cluster-file", type=Path, required=True)
    command.set_defaults(function=observe_cluster)
    command = commands.add_parser("inspect", help="print history records about one process's files")
    command.add_argument("data_directory", type=Path)
    command.add_argument("--site", help="the process's site; omit it for a coordinator or etcd")
    command.add_argument("--members", nargs="+", required=True, help="the names of all sites")
    command.set_defaults(function=inspect_directory)
    command = commands.add_parser("check", help="check a recorded history again")
    command.add_argument("output_directory", type=Path)
    command.add_argument(
        "--staleness", type=float, default=SEARCHABLE_WITHIN_S, help="seconds that a search may miss a put"
    )
    command.set_defaults(
        function=lambda arguments: check_history(arguments.output_directory, arguments.staleness)
    )
    arguments = parser.parse_args()
    options = {name for name, value in vars(arguments).items() if value}
    is_race = getattr(arguments, "injector_type", None) is SharingRaceInjector
    if (is_race or options & {"sharing", "watches"}) and options & {"listings", "tokens", "backups"}:
        parser.error("--listings, --tokens and --backups need the usual workload")
    return arguments


async def record_history(arguments, cluster, injector):
    site_names = [site.name for site in cluster.sites]
    parameters = Parameters(
        site_names,
        arguments.min_coverage,
        arguments.round_timeout,
        arguments.min_cutovers,
        arguments.full_recall,
        # Only sites that have private documents from the start, so that the others still share scans.
        dict.fromkeys(site_names[::4], RELEASED_FIELDS),
        {
            url: f"{site.name}-gateway-{index}"
            for site in cluster.sites
            for index, url in enumerate(site.gateway_urls)
        },
        site_names[len(site_names) - arguments.abstaining_sites :],
    )
    may_fail_searches = type(injector) not in (FailoverInjector, UpgradeInjector)
    size = WorkloadSize(
        arguments.documents,
        arguments.writers,
        arguments.searchers,
        may_fail_searches,
        arguments.large_k,
        arguments.shards if arguments.spares and not isinstance(injector, DeathInjector) else 0,
        has_cursors=arguments.cursors,
        has_listings=arguments.listings,
        has_tokens=arguments.tokens,
        has_backups=arguments.backups,
    )
    with Recorder(arguments.output_directory, parameters) as recorder:
        record = record_sharing_run if arguments.sharing else record_run
        if arguments.watches:
            record = partial(record_watch_run, has_erasures=arguments.erasures)
        if isinstance(injector, SharingRaceInjector):
            record = partial(record_sharing_run, workload_type=SharingRaceWorkload)
        await record(cluster, injector, recorder, arguments.seed, arguments.duration, size)
    return recorder


def list_cluster_options(arguments):
    settings = SETTINGS | {"min_coverage": arguments.min_coverage, "round_timeout_s": arguments.round_timeout}
    if arguments.full_recall:
        settings["recall_target"] = 1.0
    if arguments.local_backfill:
        del settings["reembed_rate_limit"]
    if arguments.spares:
        settings["repair_delay_s"] = REPAIR_DELAY_S
    return [
        f"--sites={arguments.sites}",
        f"--shards={arguments.shards}",
        f"--nodes-per-site={arguments.nodes_per_site}",
        f"--spares-per-site={arguments.spares}",
        "--gateways-per-site=2",
        f"--coordinators={arguments.coordinators}",
        *(f"--set={name}={value}" for name, value in settings.items()),
    ]


def run_locally(arguments):
    if not arguments.unprivileged:
        enter_private_namespaces()
    output_directory = arguments.output_directory.resolve()
    output_directory.mkdir(parents=True)
    machine_type = AuditedMachine if arguments.audit else Machine
    machine = machine_type(
        output_directory / "cluster", not arguments.unprivileged, arguments.gateway_processes
    )
    if arguments.slow_disks:
        machine.preload_sync_delay()

    async def run_cluster():
        try:
            await machine.start_cluster(list_cluster_options(arguments))
            injector = arguments.injector_type(machine, arguments.seed)
            return await record_history(arguments, machine.cluster, injector)
        finally:
            await machine.stop_cluster()
            shutil.rmtree(output_directory / "old_disks", ignore_errors=True)

    patches = {"skew_node_wall_clock": arguments.skewed_clocks, "embed_locally": arguments.local_backfill}
    patch_names = [name for name, is_enabled in patches.items() if is_enabled]
    with apply_patches(*patch_names) if patch_names else nullcontext():
        recorder = asyncio.run(run_cluster())
    with recorder:
        if arguments.audit:
            machine.collect_audit_logs(recorder)
        if arguments.backups:
            # After a finalised upgrade, only the newer release may restore a backup.
            for environment in machine.environments.values():
                os.environ.update(environment)
            options = [f"--sites={arguments.sites}", f"--shards={arguments.shards}"]
            asyncio.run(restore_backups(load_history(output_directory), recorder, options))
    has_passed = check_history(output_directory)
    if machine.is_privileged and not has_passed:
        # The processes' file systems end with this process.
        disks.copy_directory(machine.directory / "data", output_directory / "final_data")
    return has_passed


def observe_cluster(arguments):
    asyncio.run(record_history(arguments, load_cluster_file(arguments.cluster_file), ExternalInjector()))
    return check_history(arguments.output_directory)


def inspect_directory(arguments):
    directory = arguments.data_directory
    # A node updates the modification times of old weights, so they do not show which versions are indexed.
    patterns = create_leak_patterns(arguments.members, directory.glob("models/*.safetensors"))
    for record in (
        inspect_indexes(directory.name, arguments.site, directory),
        inspect_contents(directory.name, arguments.site, [directory], patterns),
    ):
        print(msgspec.json.encode(record).decode())
    return True


if __name__ == "__main__":
    parsed_arguments = parse_arguments()
    sys.exit(0 if parsed_arguments.function(parsed_arguments) else 1)
