"""The faults. Each coroutine injects one fault, holds it and heals it. Its caller restarts what it killed."""

import asyncio
import os
import signal
import time
from functools import partial

from tests.faults import disks
from tests.faults.fault import PreconditionError

ROUND_PHASES = ("train", "share", "mask", "confirm", "unmask", "evaluate", "publishing")
ROLLOUT_PHASES = ("building", "retiring")
PHASE_TIMEOUT_S = 12
EXIT_TIMEOUT_S = 10
LOG_TAIL_BYTES = 4096
# Long enough for a leader to give up its role.
MIN_SLOW_DISK_DURATION_S = 8


async def kill_process(fault):
    await fault.machine.kill(fault.reserve([fault.choose_name()]))
    await fault.hold()


async def kill_two_nodes(fault):
    nodes = fault.cluster.list_names("node", fault.choose_site().name)
    await fault.machine.kill(fault.reserve(fault.generator.sample(nodes, 2)))
    await fault.hold()


async def restart_site(fault):
    await fault.machine.kill(fault.reserve(fault.cluster.list_names(site=fault.choose_site().name)))
    await fault.hold()


async def restart_gateway(fault):
    names = fault.reserve([fault.choose_name("gateway")])
    fault.machine.send_signal(names, signal.SIGTERM)
    await asyncio.sleep(fault.generator.uniform(0, 2))
    await fault.machine.kill(names)


async def kill_gateway_child(fault):
    await signal_gateway_child(fault, signal.SIGKILL)


async def pause_gateway_child(fault):
    """The child misses cutovers that its parent and siblings adopt."""
    await signal_gateway_child(fault, signal.SIGSTOP)


async def signal_gateway_child(fault, signal_number):
    (name,) = fault.reserve([fault.choose_name("gateway")])
    if not (pids := fault.machine.list_child_pids(name)):
        raise PreconditionError(f"name={name} has no child process")
    os.kill(fault.generator.choice(pids), signal_number)
    await fault.hold()


async def pause_process(fault):
    await hold_pause(fault, [fault.choose_name()])


async def pause_coordinator_leader(fault):
    await hold_pause(fault, [await fault.find_leader()])


async def pause_stale_replica_peers(fault):
    """One node misses writes, and then it is the only one of its site that can answer."""
    node, *peers = fault.shuffle(fault.cluster.list_names("node", fault.choose_site().name))
    names = fault.reserve([node])
    fault.machine.send_signal(names, signal.SIGSTOP)
    await fault.hold()
    fault.machine.send_signal(fault.reserve(peers), signal.SIGSTOP)
    fault.machine.send_signal(names, signal.SIGCONT)
    await asyncio.sleep(3)


async def hold_pause(fault, names):
    fault.machine.send_signal(fault.reserve(names), signal.SIGSTOP)
    await fault.hold()


async def choose_partition_sides(fault):
    cluster = fault.cluster
    site = fault.choose_site().name
    node, *peers = fault.shuffle(cluster.list_names("node", site))
    names = fault.shuffle(cluster.list_names())
    shape = fault.generator.choice(["peers", "peers", "link", "process", "site", "halves", "leader"])
    if shape in ("peers", "link"):
        sides = [[node], peers if shape == "peers" else peers[:1]]
    else:
        side = {
            "process": names[:1],
            "site": cluster.list_names(site=site),
            "halves": names[: len(names) // 2],
        }.get(shape) or [await fault.find_leader()]
        sides = [side, [name for name in names if name not in side]]
    fault.details["sides"] = sides = fault.shuffle(sides)
    return sides


async def partition_two_way(fault):
    first, second = await choose_partition_sides(fault)
    fault.machine.network.drop_packets(fault.index, first, second)
    fault.machine.network.drop_packets(fault.index, second, first)
    await fault.hold()


async def partition_one_way(fault):
    fault.machine.network.drop_packets(fault.index, *await choose_partition_sides(fault))
    await fault.hold()


async def partition_requests(fault):
    fault.machine.network.drop_requests(fault.index, *await choose_partition_sides(fault))
    await fault.hold()


async def isolate_site_minority(fault):
    """Pause or partition the largest number of sites that leaves a majority."""
    cluster = fault.cluster
    sites = fault.generator.sample(cluster.sites, (len(cluster.sites) - 1) // 2)
    names = [name for site in sites for name in cluster.list_names(site=site.name)]
    if fault.machine.network and fault.generator.random() < 0.5:
        other_names = [name for name in cluster.list_names() if name not in names]
        fault.details["sides"] = [names, other_names]
        fault.machine.network.drop_packets(fault.index, names, other_names)
        fault.machine.network.drop_packets(fault.index, other_names, names)
        await fault.hold()
    else:
        await hold_pause(fault, names)


async def empty_node_disk(fault):
    await empty_disks(fault, await fault.reserve_node_disk())


async def roll_back_node_disk(fault):
    await roll_back_disks(fault, await fault.reserve_node_disk())


async def replace_stateless_disk(fault):
    names = fault.reserve([fault.choose_name(fault.generator.choice(["gateway", "coordinator"]))])
    await fault.generator.choice([empty_disks, roll_back_disks])(fault, names)


async def lose_registry(fault):
    await empty_disks(fault, reserve_registry(fault))


async def roll_back_registry(fault):
    await roll_back_disks(fault, reserve_registry(fault))


def reserve_registry(fault):
    """Return the etcd members, in half of the cases with the coordinators, which hold SQLite without etcd."""
    names = fault.cluster.list_names("etcd")
    if fault.generator.random() < 0.5 or not names:
        names += fault.cluster.list_names("coordinator")
    return fault.reserve(names)


async def empty_disks(fault, names):
    await fault.machine.kill(names)
    for name in names:
        await fault.machine.replace_disk(name)
    await asyncio.sleep(fault.generator.uniform(0, 3))


async def roll_back_disks(fault, names):
    """Restore a copy that is made now or, for a single process, possibly by an earlier fault."""
    copies = {name: fault.machine.directory.parent / "old_disks" / name for name in names}
    if fault.generator.random() < 0.5 or len(names) > 1 or not copies[names[0]].exists():
        fault.machine.send_signal(names, signal.SIGSTOP)
        await asyncio.sleep(0.2)
        for name, copy in copies.items():
            await asyncio.to_thread(disks.copy_directory, fault.machine.get_data_directory(name), copy)
        fault.machine.send_signal(names, signal.SIGCONT)
    await fault.hold()
    await fault.machine.kill(names)
    for name, copy in copies.items():
        await fault.machine.replace_disk(name, copy)


async def corrupt_segment(fault):
    await corrupt_files(fault, partial(disks.corrupt_ranges, "indexes"))


async def corrupt_document_store(fault):
    await corrupt_files(fault, partial(disks.corrupt_ranges, "documents/*/*/*.sst"))


async def corrupt_weights(fault):
    await corrupt_files(fault, partial(disks.corrupt_ranges, "models"))


async def corrupt_log_tail(fault):
    await corrupt_files(fault, disks.corrupt_log_tails)


async def corrupt_files(fault, corrupt):
    names = await fault.reserve_node_disk()
    await fault.machine.kill(names)
    paths = await asyncio.to_thread(corrupt, fault.machine.get_data_directory(names[0]), fault.generator)
    fault.details["paths"] = list(map(str, paths))


async def fill_disk(fault):
    role = fault.generator.choice(["node", "node", "node", "gateway", "coordinator"])
    (name,) = fault.reserve([fault.choose_name(role)])
    directory = fault.machine.get_data_directory(name)
    await asyncio.to_thread(disks.fill_file_system, directory)
    await fault.hold()
    disks.free_file_system(directory)
    # A node exits after a failed write, and its shutdown may still be in progress.
    deadline = time.monotonic() + EXIT_TIMEOUT_S
    while not fault.machine.list_stopped([name]) and time.monotonic() < deadline:
        await asyncio.sleep(0.1)
    fault.details["exit_delay_s"] = time.monotonic() - deadline + EXIT_TIMEOUT_S


async def delay_disk_syncs(fault):
    role = fault.generator.choice(["node", "node", "node", "gateway", "coordinator"])
    (name,) = fault.reserve([fault.choose_name(role)])
    fault.details["delay_ms"] = delay_ms = fault.generator.choice([200, 1_000, 4_000, 60_000])
    with fault.machine.delay_syncs([name], delay_ms):
        await asyncio.sleep(MIN_SLOW_DISK_DURATION_S)
        await fault.hold()


async def crash_coordinator_in_phase(fault):
    """Kill the leader when it reports the phase that has had the fewest crashes, or a later one."""
    phases = ROUND_PHASES + ROLLOUT_PHASES
    expected_phase = min(fault.shuffle(phases), key=lambda phase: fault.crash_counts[phase])
    accepted_phases = ROUND_PHASES if expected_phase in ROUND_PHASES else ROLLOUT_PHASES
    accepted_phases = accepted_phases[accepted_phases.index(expected_phase) :]
    names = fault.reserve([await fault.find_leader()])
    url = fault.cluster.coordinator.urls[fault.cluster.list_names("coordinator").index(names[0])]
    await fault.models.start_round()
    deadline = time.monotonic() + PHASE_TIMEOUT_S
    log_file = fault.cluster.get_process(names[0]).log_file
    phase = None
    while phase is None and time.monotonic() < deadline:
        await asyncio.sleep(0.002)
        if expected_phase == "retiring":
            phase = "retiring" if is_retiring(log_file) else None
        else:
            status = (await fault.client.get_coordinator_status(url)).response
            phase = next((phase for phase in list_phases(status) if phase in accepted_phases), None)
    await fault.machine.kill(names)
    fault.details["phase"] = phase
    fault.crash_counts[phase] += 1
    await asyncio.sleep(fault.generator.uniform(0, 5))


def is_retiring(log_file):
    """A retirement is rarely visible through the status route, so the log is read."""
    with open(log_file, "rb") as file:
        file.seek(max(0, os.path.getsize(log_file) - LOG_TAIL_BYTES))
        return file.read().rpartition(b"retirement_complete=")[2].startswith(b"False")


def list_phases(status):
    phases = [status["running_round"]["phase"]] if status.get("running_round") else []
    if record := status.get("record"):
        phases += ["building"] if record["building"] else []
        phases += [] if record["retirement_complete"] else ["retiring"]
    return phases


# The number of times that each fault occurs in one pass of the schedule.
UNPRIVILEGED_FAULTS = {
    kill_process: 2,
    kill_two_nodes: 1,
    restart_site: 1,
    restart_gateway: 1,
    pause_process: 2,
    pause_coordinator_leader: 1,
    pause_stale_replica_peers: 1,
    empty_node_disk: 2,
    roll_back_node_disk: 2,
    replace_stateless_disk: 1,
    corrupt_segment: 1,
    corrupt_log_tail: 1,
    corrupt_document_store: 1,
    corrupt_weights: 1,
    lose_registry: 1,
    roll_back_registry: 1,
    crash_coordinator_in_phase: 4,
}
GATEWAY_CHILD_FAULTS = {kill_gateway_child: 2, pause_gateway_child: 2}
PRIVILEGED_FAULTS = {partition_two_way: 3, partition_one_way: 2, partition_requests: 2, fill_disk: 2}
