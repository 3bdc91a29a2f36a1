"""A shard's only replica must refuse to start without entries that its log has discarded."""

import asyncio

import pytest

from tenbridge.errors import CorruptionError
from tests.replication.harness import HostCluster

NAME = "node-0"


@pytest.mark.parametrize("damage", ["rolled back", "removed"])
def test_state_machine_behind_an_emptied_log_is_refused(tmp_path, damage):
    async def damage_state_machine():
        async with HostCluster(tmp_path, member_count=1) as cluster:
            path, contents = cluster.state_machines[NAME][0].path, []
            for payload in (b"first", b"second"):
                await cluster.write(payload)
                await cluster.get_replica(NAME).truncate_log()
                contents.append(path.read_bytes())
            await cluster.stop_node(NAME)
            path.unlink()
            if damage == "rolled back":
                path.write_bytes(contents[0])
            for _ in range(2):
                with pytest.raises(CorruptionError, match="to 3 are missing"):
                    cluster.start_node(NAME)

            path.write_bytes(contents[1])
            cluster.start_node(NAME)
            await cluster.check_payloads([b"first", b"second"])

    asyncio.run(damage_state_machine())
