"""The interface between a run and whatever injects its faults."""

import asyncio
from typing import Protocol


class FaultInjector(Protocol):
    async def inject_faults(self, client, models, duration_s):
        """Inject faults for about `duration_s`, and return with all of them healed."""

    async def find_text(self, site, text):
        """Return {node name: paths of its files that contain `text`} for the accessible nodes of `site`."""

    async def inspect_hosts(self, client):
        """Record what the files of the processes contain, after the workload has ended."""


class ExternalInjector:
    """For a cluster on other machines: the operator injects the faults and heals them within `duration_s`."""

    async def inject_faults(self, client, models, duration_s):
        await asyncio.sleep(duration_s)

    async def find_text(self, site, text):
        return {}

    async def inspect_hosts(self, client):
        """The operator runs the `inspect` command on each host instead."""
