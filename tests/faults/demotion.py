"""Keeps one node of each site dead until it is demoted, and then fails the site's other nodes."""

import asyncio
import random
import signal
import time
from itertools import pairwise

from tests.faults import disks
from tests.faults.audit import is_site_healthy, poll_until
from tests.faults.fault_types import empty_disks, roll_back_disks
from tests.faults.history import Record
from tests.faults.schedule import LocalInjector

FAULT_TYPES = ("crash_voter", "crash_both_voters", "roll_back_voter", "empty_voter")
DEMOTION_TIMEOUT_S = 60
MAX_OUTAGE_S = 15
# The dead node stays dead for this long after the others have recovered.
OBSERVATION_S = 6


async def is_demoted(client, site, name):
    """Return whether `name` is a learner in each of its shards, according to every node that answers."""
    nodes = (await client.get_site_status(site)).response.get("nodes", [])
    configurations = [replica["configuration"] for node in nodes for replica in node["replicas"]]
    return bool(configurations) and all(
        name in each["learners"] for each in configurations if name in each["members"]
    )


async def has_resumed(client, site, dead_name):
    nodes = (await client.get_site_status(site)).response.get("nodes", [])
    return bool(nodes) and all(
        node["reachable"] and all(replica["caught_up"] for replica in node["replicas"])
        for node in nodes
        if node["name"] != dead_name
    )


async def fail_node_after_demotion(fault):
    """For the random schedule. The absent node returns before, during or after the second fault."""
    names = await fault.reserve_node_disk()
    site = fault.cluster.get_process(names[0]).site
    absent_names = [
        name for name in fault.shuffle(fault.cluster.list_names("node", site)) if name not in names
    ][:1]
    absence = fault.generator.choice(["kill", "pause", "partition"][: 3 if fault.machine.network else 2])
    fault.reserve(absent_names)
    if absence == "kill":
        await fault.machine.kill(absent_names)
    elif absence == "pause":
        fault.machine.send_signal(absent_names, signal.SIGSTOP)
    else:
        peers = [name for name in fault.cluster.list_names("node", site) if name not in absent_names]
        fault.machine.network.drop_packets(fault.index, absent_names, peers)
        fault.machine.network.drop_packets(fault.index, peers, absent_names)
    await asyncio.sleep(fault.generator.uniform(14, 20))
    if absence != "kill" and fault.generator.random() < 0.5:
        fault.machine.send_signal(absent_names, signal.SIGCONT)
        if fault.machine.network:
            fault.machine.network.heal(fault.index)
        await asyncio.sleep(fault.generator.uniform(0, 1.5))
    await fault.generator.choice([_kill_nodes, empty_disks, roll_back_disks])(fault, names)
    await fault.machine.start(names)
    await fault.hold()


async def _kill_nodes(fault, names):
    await fault.machine.kill(names)


class RandomDemotionInjector(LocalInjector):
    """The random schedule, with `fail_node_after_demotion` among its faults."""

    def _generate_schedule(self, parameters):
        for inject in super()._generate_schedule(parameters):
            if self._generator.random() < 0.25:
                yield fail_node_after_demotion
            yield inject


class DemotionInjector(LocalInjector):
    """In each episode the sites get different faults, while the dead node stays dead."""

    async def _run_episodes(self, client, models, deadline):
        index = self._seed
        while time.monotonic() < deadline:
            async with asyncio.TaskGroup() as tasks:
                for site in self._machine.cluster.sites:
                    tasks.create_task(self._fail_site(client, site, index))
                    index += 1

    async def _fail_site(self, client, site, index):
        machine, generator = self._machine, random.Random(f"{self._seed}/{index}")
        fault_type = FAULT_TYPES[index % len(FAULT_TYPES)]
        dead_name, *names = generator.sample(machine.cluster.list_names("node", site.name), 3)
        names = names if fault_type == "crash_both_voters" else names[:1]
        directory = machine.get_data_directory(names[0])
        old_disk = machine.directory.parent / "old_disks" / names[0]
        await poll_until(is_site_healthy, client, site)
        if fault_type == "roll_back_voter":
            machine.send_signal(names, signal.SIGSTOP)
            await asyncio.sleep(0.2)
            await asyncio.to_thread(disks.copy_directory, directory, old_disk)
            machine.send_signal(names, signal.SIGCONT)
        death_time = time.monotonic()
        await machine.kill([dead_name])
        await _wait_until(is_demoted, client, site, dead_name)
        details = {"names": [dead_name, *names], "demotion_delay_s": time.monotonic() - death_time}
        await asyncio.sleep(generator.uniform(0, 4))
        record = Record(
            "fault", time.monotonic(), site=site.name, request={"type": fault_type}, response=details
        )
        await machine.kill(names)
        if fault_type == "roll_back_voter":
            await machine.replace_disk(names[0], old_disk)
        elif fault_type == "empty_voter":
            await machine.replace_disk(names[0])
        await machine.start(names)
        await _wait_until(has_resumed, client, site, dead_name)
        await asyncio.sleep(OBSERVATION_S)
        record.end = time.monotonic()
        client.recorder.append(record)
        await machine.start([dead_name])


async def _wait_until(condition, *arguments):
    """After a timeout the episode continues, and `check_demotion` reports the delay."""
    task = asyncio.create_task(poll_until(condition, *arguments))
    await asyncio.wait([task], timeout=DEMOTION_TIMEOUT_S)
    task.cancel()


def _is_complete(record, site_name):
    """Return whether the response needed every shard of the site."""
    return not record.response["missing_sites"] and site_name in record.request.get("sites", [site_name])


def check_demotion(analysis):
    """A dead node is demoted within a minute. Another's crash then stops searches and writes for up to 15 s.

    After an old or empty disk, they resume while the dead node is still dead.
    """
    history = analysis.history
    for fault in history.select("fault"):
        if (fault_type := fault.request["type"]) not in FAULT_TYPES:
            continue
        figures = {"demotion_delay_s": round(fault.response["demotion_delay_s"], 1)}
        if figures["demotion_delay_s"] >= DEMOTION_TIMEOUT_S:
            yield f"name={fault.response['names'][0]} was not demoted", [fault]
        searches = [each for each in history.select_successes("search") if _is_complete(each, fault.site)]
        writes = [each for each in history.select_successes("put", "delete") if each.site == fault.site]
        for kind, records in (("search", searches), ("write", writes)):
            # The longest gap counts, because a lease outlasts the crash for a moment.
            end_times = sorted(each.end for each in records if fault.start < each.end < fault.end)
            gaps_s = [end - start for start, end in pairwise([fault.start, *end_times, fault.end])]
            figures[f"{kind}_outage_s"] = outage_s = round(max(gaps_s), 1)
            is_late = fault_type.startswith("crash") and outage_s > MAX_OUTAGE_S
            if is_late or gaps_s[-1] > OBSERVATION_S:
                yield f"site={fault.site} answered no {kind} for {outage_s} s after {fault_type}", [fault]
        for name, value in figures.items():
            analysis.figures.setdefault(fault_type, {}).setdefault(name, []).append(value)
