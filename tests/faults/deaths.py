"""Kills one node during a resize of each site, and keeps it dead until the site has replaced it."""

import asyncio
import random
import time
from contextlib import suppress
from pathlib import Path

from tests.faults.audit import is_site_healthy, poll_until
from tests.faults.history import Record
from tests.faults.move_workload import MIN_NODE_COUNT, is_settled
from tests.faults.schedule import LocalInjector

FAULT_TYPE = "kill_node_during_resize"
REPAIR_TIMEOUT_S = 120
MAX_DEATH_DELAY_S = 8
RESTART_POLL_INTERVAL_S = 0.02


def count_serving_voters(status, dead_name):
    """Return, by shard, the nodes that the placement and their own log list as voters, and that keep up."""
    placed_shards = {node["name"]: node["shards"] for node in status["placement"]["nodes"]}
    counts = dict.fromkeys({shard for shards in placed_shards.values() for shard in shards}, 0)
    for node in status["nodes"]:
        for replica in node["replicas"] if node["name"] != dead_name else ():
            is_placed = replica["shard"] in placed_shards.get(node["name"], ())
            counts[replica["shard"]] += is_placed and replica["state"] in ("leader", "follower")
    return counts


async def is_repaired(client, site, dead_name):
    status = (await client.get_site_status(site)).response
    if not status.get("placement") or status["placement"]["is_moving"]:
        return False
    return set(count_serving_voters(status, dead_name).values()) == {MIN_NODE_COUNT}


class DeathInjector(LocalInjector):
    """Each resize leaves a spare. Half of the deaths are timed by a node's own restart."""

    async def _run_episodes(self, client, models, deadline):
        async with asyncio.TaskGroup() as tasks:
            for site in self._machine.cluster.sites:
                tasks.create_task(self._fail_site_repeatedly(client, site, deadline))

    async def _fail_site_repeatedly(self, client, site, deadline):
        generator = random.Random(f"{self._seed}/{site.name}")
        while time.monotonic() < deadline:
            await poll_until(is_site_healthy, client, site)
            await poll_until(is_settled, client, site)
            await self._fail_site(client, site, generator)

    async def _fail_site(self, client, site, generator):
        cluster = self._machine.cluster
        names = cluster.list_names("node", site.name)
        placement = (await client.get_site_status(site)).response.get("placement") or {"nodes": ()}
        active_count = sum(bool(node["shards"]) for node in placement["nodes"])
        node_count = generator.choice([n for n in range(MIN_NODE_COUNT, len(names)) if n != active_count])
        nodes = [{"name": name, "address": cluster.get_process(name).addresses[0]} for name in names]
        record = Record("fault", time.monotonic(), site=site.name, request={"type": FAULT_TYPE})
        await client.resize_site(site, {"nodes": nodes, "spare_count": len(names) - node_count})
        awaits_restart, delay_s = generator.random() < 0.5, generator.uniform(0, MAX_DEATH_DELAY_S)
        with suppress(TimeoutError):
            async with asyncio.timeout(delay_s + MAX_DEATH_DELAY_S * awaits_restart):
                await asyncio.sleep(delay_s)
                await self._wait_for_restart(names)
        dead_name, death_time = generator.choice(names), time.monotonic()
        await self._machine.kill([dead_name])
        with suppress(TimeoutError):
            async with asyncio.timeout(REPAIR_TIMEOUT_S):
                await poll_until(is_repaired, client, site, dead_name)
        record.response = {"names": [dead_name], "repair_duration_s": time.monotonic() - death_time}
        await self._machine.start([dead_name])
        record.end = time.monotonic()
        client.recorder.append(record)

    async def _wait_for_restart(self, names):
        def count_restarts():
            log_files = [Path(self._machine.cluster.get_process(name).log_file) for name in names]
            return sum(path.read_text().count("or to change the shards") for path in log_files)

        restart_count = count_restarts()
        while count_restarts() == restart_count:
            await asyncio.sleep(RESTART_POLL_INTERVAL_S)


def check_repairs(analysis):
    """With one node dead and a spare, every shard regains three serving voters, and the moves end."""
    for fault in analysis.history.select("fault"):
        if fault.request["type"] == FAULT_TYPE:
            duration_s = round(fault.response["repair_duration_s"], 1)
            analysis.figures.setdefault("repair_durations_s", []).append(duration_s)
            if duration_s >= REPAIR_TIMEOUT_S:
                yield f"site={fault.site} did not replace name={fault.response['names'][0]}", [fault]
