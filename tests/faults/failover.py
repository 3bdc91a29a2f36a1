"""Measures what clients notice when one replica of every shard, or the leading coordinator, is killed."""

import asyncio
import math
import time

from tests.faults.audit import is_site_healthy, poll_until
from tests.faults.corpus import is_private
from tests.faults.history import Record
from tests.faults.registers import get_write_intervals
from tests.faults.schedule import LocalInjector

OUTAGE_S = 12
MAX_PUT_DELAY_S = 3
MAX_COORDINATOR_FAILOVER_S = 10


class FailoverInjector(LocalInjector):
    """Alternates the two faults. Needs three nodes per site, so that each holds a replica of every shard."""

    async def _run_episodes(self, client, models, deadline):
        cluster = self._machine.cluster

        async def get_leader():
            return (await client.get_coordinator_status()).response.get("leader")

        async def get_busiest_leader(site):
            """Return the node that leads the most shards, once the site is healthy."""
            await poll_until(is_site_healthy, client, site)
            nodes = (await client.get_site_status(site)).response["nodes"]
            return max(nodes, key=lambda node: sum(replica["is_leader"] for replica in node["replicas"]))[
                "name"
            ]

        while time.monotonic() < deadline:
            await self._hold_outage(
                client, "kill_replicas", await asyncio.gather(*map(get_busiest_leader, cluster.sites))
            )
            await self._hold_outage(client, "kill_coordinator", [await poll_until(get_leader)])

    async def _hold_outage(self, client, fault_type, names):
        await asyncio.sleep(2)
        record = Record("fault", time.monotonic(), request={"type": fault_type}, response={"names": names})
        await self._machine.kill(names)
        await asyncio.sleep(OUTAGE_S)
        record.end = time.monotonic()
        client.recorder.append(record)
        await self._machine.start(names)


def classify_write(record):
    """A private put waits for the dead replica's lease, as a delete does."""
    if record.kind.endswith("delete"):
        return "delete"
    has_private = any(is_private(document_id, text) for document_id, text in record.request["texts"].items())
    return "private_put" if has_private else "put"


def check_failover(analysis):
    """No search fails or loses a site, puts resume within 3 s, and a coordinator takes over within 10 s."""
    history = analysis.history
    writes = get_write_intervals(history).values()
    for fault in history.select("fault"):
        fault_type = fault.request["type"]
        if fault_type not in ("kill_replicas", "kill_coordinator"):
            continue
        searches = [record for record in history.select("search") if fault.start <= record.end <= fault.end]
        failures = [record for record in searches if record.status != 200 or record.response["missing_sites"]]
        figures = {"searches": len(searches), "failed_or_partial_searches": len(failures)}
        if failures:
            yield (
                f"{len(failures)} searches failed or were partial during {fault_type}",
                [fault, *failures[:3]],
            )
        if fault_type == "kill_replicas":
            for kind in ("put", "private_put", "delete"):
                delays = [
                    round(end - max(record.start, fault.start), 2)
                    for record, end in writes
                    if classify_write(record) == kind and record.start < fault.end and end > fault.start
                ]
                figures[f"max_{kind}_delay_s"] = max_delay_s = max(delays, default=0)
                if kind != "delete" and max_delay_s > MAX_PUT_DELAY_S:
                    yield f"a {kind} waited for {max_delay_s} s", [fault]
        else:
            answer_times = [
                record.end
                for record in history.select_successes("coordinator_status")
                if record.start > fault.start and record.response["leader"] not in fault.response["names"]
            ]
            figures["failover_s"] = round(min(answer_times, default=math.inf) - fault.start, 2)
            if figures["failover_s"] >= MAX_COORDINATOR_FAILOVER_S:
                yield f"the coordinator failover took {figures['failover_s']} s", [fault]
        for name, value in figures.items():
            analysis.figures.setdefault(fault_type, {}).setdefault(name, []).append(value)
