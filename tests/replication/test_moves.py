"""Replicas move between hosts with real disks."""

import asyncio

from tenbridge.protocol.configuration import ReplicaState, create_configuration
from tests.replication.harness import SMALL_LIMITS, HostCluster
from tests.support.async_waiting import wait_until

PAYLOADS = [bytes([index]) * 400_000 for index in range(5)]


async def prepare_snapshot(cluster):
    for payload in PAYLOADS:
        await cluster.write(payload)
    await cluster.check_payloads(PAYLOADS)
    for name in cluster.names:
        await cluster.get_replica(name).truncate_log()
    return cluster.get_replica(await cluster.wait_for_leader())


def test_configuration_survives_a_snapshot_and_a_restart(tmp_path):
    async def run_scenario():
        async with HostCluster(tmp_path, limits=SMALL_LIMITS) as cluster:
            leader = await prepare_snapshot(cluster)
            members = [*cluster.names[1:], "spare"]
            await leader.change_members(members)
            cluster.start_node("spare")
            expected = create_configuration(members)
            await wait_until(
                lambda: all(cluster.get_replica(name).configuration == expected for name in members)
            )
            assert await cluster.get_replica("spare").read_configuration() == expected
            assert cluster.state_machines["spare"][0].installed_snapshot_count == 1
            await cluster.get_replica("spare").truncate_log()
            for name in list(cluster.hosts):
                await cluster.stop_node(name)
            for name in members:
                cluster.start_node(name)
                assert cluster.get_replica(name).configuration == expected
            await cluster.check_payloads(PAYLOADS)

    asyncio.run(run_scenario())


def test_learner_gets_each_chunk_once_at_the_pace_of_the_leader(tmp_path):
    async def run_scenario():
        async with HostCluster(tmp_path, limits=SMALL_LIMITS) as cluster:
            leader = await prepare_snapshot(cluster)
            shares, may_continue = [], asyncio.Event()

            async def pace_chunk(byte_count, share):
                shares.append(share)
                if len(shares) == 4:
                    await may_continue.wait()

            for name in cluster.names:
                cluster.get_replica(name).transfers.pace_chunk = pace_chunk
            await leader.change_members(cluster.names, observers=["spare"])
            cluster.start_node("spare")
            learner = cluster.get_replica("spare")
            await wait_until(lambda: (learner.transfers.download_fraction or 0) > 0.3)
            # The learner repeats its requests meanwhile.
            await asyncio.sleep(1.2)
            assert learner.transfers.download_fraction < 0.5
            may_continue.set()
            await wait_until(lambda: learner.state == ReplicaState.LEARNER)
            assert cluster.get_payloads("spare") == PAYLOADS
            assert abs(sum(shares) - 1) < 1e-9

    asyncio.run(run_scenario())


def test_snapshot_of_a_voter_is_not_paced(tmp_path):
    async def run_scenario():
        async with HostCluster(tmp_path, limits=SMALL_LIMITS, lease_duration_s=5) as cluster:
            await prepare_snapshot(cluster)
            *_, wiped = await cluster.wait_for_roles()
            await cluster.stop_node(wiped)
            cluster.wipe_disk(wiped)
            cluster.start_node(wiped)
            for name in cluster.names:
                cluster.get_replica(name).transfers.pace_chunk = lambda *_: asyncio.Event().wait()
            await cluster.check_payloads(PAYLOADS)
            assert cluster.state_machines[wiped][0].installed_snapshot_count == 1

    asyncio.run(run_scenario())
