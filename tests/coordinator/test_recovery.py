"""Takeovers with a foreign registry, restored sites or another clock, in virtual time."""

import asyncio
import errno
from types import SimpleNamespace
from unittest.mock import AsyncMock, patch

import msgspec
import pytest
from msgspec.structs import replace

from tenbridge.config import NodeEntry
from tenbridge.errors import ConflictError, UnavailableError, UnreachableError
from tenbridge.protocol.versions import READ_MODEL, Manifest, Reservation, Signed
from tenbridge.rollout.signing import decode_signed
from tenbridge.storage.models import ModelStore
from tests.coordinator.test_coordinator import in_consortium
from tests.simulation.rollout_consortium import read_time, run_in_virtual_time, start_consortium


async def activate_round(world):
    await world.wait_for_active_version((await world.run_round()).model_version)
    await asyncio.sleep(5)


def back_up_site(site):
    return site.create_backup()


async def restore_sites(world, backups):
    """Leave the coordinator stopped, without a registry. Versions after `backups` are lost."""
    await world.stop_coordinator("coordinator-0")
    world.registry = {}
    for site, backup in zip(world.sites.values(), backups, strict=True):
        site.restore_backup(backup)


async def wait_for_recovery(world):
    """Return the manifest of the full recovery's rollback, once it is active and every site votes again."""
    async with asyncio.timeout(60):
        while any(site.has_lost_state for site in world.sites.values()):
            await asyncio.sleep(1)
    await asyncio.sleep(20)
    leader = await world.get_leader()
    manifest = leader.history.manifests[leader.history.abandoned.recovery_version]
    await world.wait_for_active_version(manifest.model.version)
    assert {site.active_version for site in world.sites.values()} == {manifest.model.version}
    return manifest


async def lose_active_version(world):
    """Activate version 3, and restore version 2. Return a site and its record of version 3."""
    await activate_round(world)
    site = world.sites["site-0"]
    backup = back_up_site(site)
    await activate_round(world)
    surviving_record = site.signed_record
    await restore_sites(world, 3 * [backup])
    return site, surviving_record


@pytest.mark.parametrize("offsets_s", [(0, -50_000), (50_000, 0)])
def test_one_wrong_clock_does_not_order_two_full_recoveries_backward(offsets_s):
    async def run_scenario():
        await asyncio.sleep(100_000)
        async with start_consortium() as world:
            await world.wait_for_active_version(1)
            await activate_round(world)
            backup, versions = back_up_site(world.sites["site-0"]), []
            for offset_s in offsets_s:
                await restore_sites(world, 3 * [backup])
                with patch(
                    "tests.simulation.rollout_consortium.read_time", lambda s=offset_s: read_time() + s
                ):
                    await world.restart_coordinator()
                versions.append((await wait_for_recovery(world)).model.version)
            assert versions[0] < versions[1]

    run_in_virtual_time(run_scenario())


def lose_weights(world, lost_sha256):
    async def fetch_weights(sha256, *_):
        if sha256 == lost_sha256:
            raise UnavailableError("no source delivered the weights")

    world.models.fetch = fetch_weights


async def restore_from_unequal_backups(world):
    """Two sites return to version 2 and the third to version 4. The weights of version 3 are lost."""
    await activate_round(world)
    earlier_backup = back_up_site(world.sites["site-0"])
    for _ in range(2):
        await activate_round(world)
    lose_weights(world, (await world.get_leader()).history.manifests[3].model.sha256)
    await restore_sites(world, [earlier_backup, earlier_backup, back_up_site(world.sites["site-2"])])


@in_consortium()
async def test_takeover_recovers_a_version_whose_weights_are_lost(world):
    await restore_from_unequal_backups(world)
    await world.restart_coordinator()
    assert (await wait_for_recovery(world)).rollback_of == 4
    assert await world.list_model_states() == ["retired", "retired", "retired", "retired", "active"]


@in_consortium()
async def test_takeover_waits_for_the_last_site_to_be_restored(world):
    await restore_from_unequal_backups(world)
    world.sites["site-2"].is_reachable = False
    await world.restart_coordinator()
    await asyncio.sleep(60)
    with pytest.raises(UnavailableError, match=r"site-0, site-1 lost state .* waits for site-2$"):
        await world.processes["coordinator-0"].service.get_leader()
    world.sites["site-2"].is_reachable = True
    assert (await wait_for_recovery(world)).rollback_of == 4
    assert await world.list_model_states() == ["retired", "retired", "retired", "retired", "active"]


@in_consortium()
async def test_site_joins_although_retired_weights_are_lost(world):
    await activate_round(world)
    lose_weights(world, (await world.get_leader()).history.manifests[1].model.sha256)
    world.configured_sites.append(world.add_site().name)
    await world.restart_coordinator()
    await asyncio.sleep(20)
    assert len((await world.get_leader()).rollout.state.record.members) == 4


@in_consortium()
async def test_record_of_a_lost_version_is_replaced_by_a_rollback(world):
    site, surviving_record = await lose_active_version(world)
    await world.restart_coordinator()
    manifest = await wait_for_recovery(world)
    site.adopt_record(surviving_record, read_time())
    assert await wait_for_recovery(world) == manifest
    assert manifest.rollback_of == 2


@in_consortium()
async def test_registry_of_another_consortium_is_rebuilt_from_the_sites(world):
    await activate_round(world)
    backup = back_up_site(world.sites["site-0"])
    await activate_round(world)
    registry = world.registry
    await restore_sites(world, 3 * [backup])
    for key in [key for key in registry if key.startswith("models/")]:
        signed = msgspec.msgpack.decode(registry[key], type=Signed)
        registry[key] = msgspec.msgpack.encode(replace(signed, signature=bytes(64)))
    world.registry = registry
    for _ in range(2):
        await world.restart_coordinator()
        assert (await wait_for_recovery(world)).rollback_of == 2
        assert list((await world.get_leader()).history.rounds) == [1]


@pytest.mark.parametrize("offset_s", [-30_000, 30_000])
def test_failover_to_another_clock_keeps_the_rollout_timeout_and_the_schedule(offset_s):
    async def run_scenario():
        settings = {"min_coverage": 0.6, "rollout_timeout_s": 200, "round_interval_s": 300}
        async with start_consortium(3, 2, **settings) as world:
            await world.stop_coordinator("coordinator-1")
            await world.wait_for_active_version(1)
            await asyncio.sleep(5)
            world.sites["site-2"].build_duration_s = 1_000
            await world.run_round()
            await asyncio.sleep(100)
            await world.stop_coordinator("coordinator-0")
            with patch("tests.simulation.rollout_consortium.read_time", lambda: read_time() + offset_s):
                await world.restart_coordinator("coordinator-1")
            for delay_s, active_version, round_count in ((80, 1, 1), (60, 2, 1), (100, 2, 2)):
                await asyncio.sleep(delay_s)
                assert world.sites["site-0"].active_version == active_version
                assert len(world.base_versions) == round_count

    run_in_virtual_time(run_scenario())


@in_consortium(site_count=4)
async def test_coordinator_with_an_outdated_consortium_file_removes_no_member(world):
    consortium = world.describe_consortium()
    world.describe_consortium = lambda: replace(consortium, revision=2)
    await world.restart_coordinator()
    await world.wait_for_active_version(1)
    await asyncio.sleep(5)
    world.describe_consortium = lambda: replace(consortium, revision=1, sites=consortium.sites[:3])
    await world.restart_coordinator()
    await asyncio.sleep(10)
    assert {len(site.record.members) for site in world.sites.values()} == {4}
    with pytest.raises(UnavailableError, match="install the current file"):
        await world.processes["coordinator-0"].service.get_leader()


@in_consortium()
async def test_one_site_with_a_bad_signature_does_not_block_the_takeover(world):
    await activate_round(world)
    manifests = world.sites["site-2"].witness.manifests
    manifests[1] = replace(manifests[1], signature=bytes(64))
    await world.restart_coordinator()
    await world.wait_for_active_version(2)


@in_consortium(coordinator_count=3)
async def test_leader_with_a_full_disk_resigns(world):
    await world.wait_for_active_version(1)
    failing_process = world.find_leading_process()
    with patch.object(world.models, "add", side_effect=OSError(errno.ENOSPC, "No space left on device")):
        failure_reason = (await world.run_round()).failure_reason
    await asyncio.sleep(10)
    assert world.find_leading_process() not in (None, failing_process)
    assert "No space left" in failure_reason


async def start_slow_build(world):
    await world.wait_for_active_version(1)
    await asyncio.sleep(5)
    world.sites["site-0"].build_duration_s = 100
    await world.run_round()
    await asyncio.sleep(5)


async def replace_last_member(world):
    """Return the record of site-0 after site-2 has left and site-3 has joined."""
    world.configured_sites.remove("site-2")
    await world.restart_coordinator()
    await asyncio.sleep(15)
    world.configured_sites.append(world.add_site().name)
    await world.restart_coordinator()
    await asyncio.sleep(15)
    record = world.sites["site-0"].record
    assert (record.active.version, record.members) == (1, ("site-0", "site-1", "site-3"))
    return record


async def lose_registry_during_activation(world, failing_method):
    """Return a registry with an activation that no site holds. The build at site-0 then starts again."""
    handle_call = world.handle_call

    def fail_call(site, method_name, request):
        if method_name == failing_method:
            raise UnavailableError("the request is delayed")
        return handle_call(site, method_name, request)

    await start_slow_build(world)
    with patch.object(world, "handle_call", fail_call):
        await asyncio.sleep(110)
        assert (await world.get_leader()).rollout.state.record.active.version == 2
        await world.stop_coordinator("coordinator-0")
    site = world.sites["site-0"]
    site.build_duration_s = 1_000
    site.build_end_times[site.record.building] += 1_000
    registry, world.registry = world.registry, {}
    return registry


@in_consortium(min_coverage=0.6, rollout_timeout_s=1_000)
async def test_majority_confirms_after_a_member_is_replaced_during_a_build(world):
    await start_slow_build(world)
    assert (await replace_last_member(world)).confirmation_count == 2


@in_consortium(min_coverage=0.6, rollout_timeout_s=1_000)
async def test_confirmation_count_stays_raised_while_a_lost_activation_may_be_in_flight(world):
    await lose_registry_during_activation(world, "adopt_record")
    assert (await replace_last_member(world)).confirmation_count == 3


@in_consortium(min_coverage=0.6, rollout_timeout_s=1_000)
async def test_activation_in_a_rolled_back_registry_is_not_announced(world):
    registry = await lose_registry_during_activation(world, "fence_versions")
    assert (await replace_last_member(world)).confirmation_count == 2
    await world.stop_coordinator("coordinator-0")
    world.registry = registry
    await world.restart_coordinator()
    await asyncio.sleep(15)
    assert world.sites["site-0"].active_version == 1


@in_consortium()
async def test_fence_after_a_later_epoch_does_not_count(world):
    handle_call = world.handle_call

    def reserve_before_fence(site, method_name, request):
        if method_name == "fence_versions":
            site.witness.reserve_number(
                Reservation("epoch", site.witness.get_highest_number("epoch") + 1, b"")
            )
        return handle_call(site, method_name, request)

    await start_slow_build(world)
    with patch.object(world, "handle_call", reserve_before_fence):
        await asyncio.sleep(110)
        assert {site.active_version for site in world.sites.values()} == {1}


@in_consortium()
async def test_rollback_to_a_model_above_the_index_dimension_is_refused(world):
    await world.wait_for_active_version(1)
    leader = await world.get_leader()
    manifest = leader.history.manifests[1]
    version = await leader.publish_model(replace(manifest, model=replace(manifest.model, dimension=1536)))
    with pytest.raises(ConflictError, match="dimension=1536"):
        await leader.roll_back(version)


@in_consortium()
async def test_number_of_a_lost_version_is_not_reused(world):
    await world.wait_for_active_version(1)
    await asyncio.sleep(5)
    site = world.sites["site-0"]
    backup = back_up_site(site)
    for _ in range(3):
        await world.restart_coordinator()
        await world.wait_for_active_version(1)
    await activate_round(world)
    surviving_record = site.signed_record
    await restore_sites(world, 3 * [backup])
    await world.restart_coordinator()
    version = await (await world.get_leader()).roll_back(1)
    await asyncio.sleep(10)
    site.adopt_record(surviving_record, read_time())
    await asyncio.sleep(30)
    assert {each.active_version for each in world.sites.values()} == {version}
    assert surviving_record != site.signed_record
    assert 2 not in (await world.get_leader()).history.manifests


@in_consortium(min_coverage=0.6, rollout_timeout_s=200)
async def test_clock_step_at_the_leading_coordinator_keeps_the_rollout_timeout(world):
    offset_s = 0
    with patch("tests.simulation.rollout_consortium.read_time", lambda: read_time() + offset_s):
        await world.restart_coordinator()
    await world.wait_for_active_version(1)
    world.sites["site-2"].build_duration_s = 1_000
    await world.run_round()
    await asyncio.sleep(20)
    assert world.sites["site-0"].active_version == 1
    offset_s = 3_600
    await asyncio.sleep(20)
    assert world.sites["site-0"].active_version == 1
    await world.restart_coordinator()
    await asyncio.sleep(100)
    assert world.sites["site-0"].active_version == 1
    await world.wait_for_active_version(2, timeout_s=90)


@pytest.mark.parametrize("offset_s", [-30_000, 30_000])
def test_clock_step_during_a_restart_keeps_the_rollout_timeout(offset_s):
    async def run_scenario():
        async with start_consortium(min_coverage=0.6, rollout_timeout_s=200) as world:
            await world.wait_for_active_version(1)
            world.sites["site-2"].build_duration_s = 1_000
            await world.run_round()
            await asyncio.sleep(100)
            with patch("tests.simulation.rollout_consortium.read_time", lambda: read_time() + offset_s):
                await world.restart_coordinator()
            await asyncio.sleep(80)
            assert world.sites["site-0"].active_version == 1
            await world.wait_for_active_version(2)

    run_in_virtual_time(run_scenario())


@in_consortium(round_timeout_s=30)
async def test_key_of_a_failed_round_survives_a_registry_loss(world):
    world.round_duration_s = 1_000
    round_number = await (await world.get_leader()).start_round("key")
    await asyncio.sleep(31)
    world.registry.clear()
    await world.restart_coordinator()
    retried_number = await (await world.get_leader()).start_round("key")
    assert retried_number == round_number


@in_consortium(round_timeout_s=30)
async def test_site_that_was_down_receives_the_key_of_a_round(world):
    await world.wait_for_active_version(1)
    world.round_duration_s = 1_000
    world.sites["site-2"].is_reachable = False
    round_number = await (await world.get_leader()).start_round("key")
    await world.restart_coordinator()
    await world.get_leader()
    world.sites["site-2"].is_reachable = True
    await asyncio.sleep(20)
    assert world.sites["site-2"].witness.round_keys == {round_number: "key"}


@in_consortium()
async def test_rounds_after_a_rollback_keep_the_origin_of_its_target(world):
    await activate_round(world)
    await world.wait_for_active_version(await (await world.get_leader()).roll_back(2))
    with patch("tenbridge.coordinator.rounds.execute_round", wraps=world.execute_round) as execute_round:
        for _ in range(2):
            await activate_round(world)
    plans = [call.kwargs["plan"] for call in execute_round.call_args_list]
    assert [(plan.base.model.version, plan.origin.model.version) for plan in plans] == [(3, 1), (4, 1)]


@pytest.mark.parametrize(("outage_s", "expected_versions"), [(0.001, [1, 2]), (1_000, [1])])
def test_takeover_commits_no_version_without_the_weights_of_its_only_holder(
    tmp_path, outage_s, expected_versions
):
    async def run_scenario():
        async with start_consortium() as world:
            await world.wait_for_active_version(1)
            await asyncio.sleep(5)
            backups = [back_up_site(site) for site in world.sites.values()]
            await activate_round(world)
            holder, handle_call = world.sites["site-2"], world.handle_call
            signed = backups[2]["witness"].manifests[2] = holder.witness.manifests[2]
            held_sha256 = (await world.get_leader()).history.manifests[2].model.sha256
            # This is the state after an interrupted publication, so no site has lost anything.
            await world.stop_coordinator("coordinator-0")
            world.registry = {}
            world.checker.check_version_monotonicity = world.checker.check_index_slots = lambda *_: None
            for site, backup in zip(world.sites.values(), backups, strict=True):
                vars(site).update(backup)
            timers, weight_flags = [], []
            node, consortium = (
                NodeEntry(name="node", address="host:1", shards=(0,)),
                world.describe_consortium(),
            )
            sites = (*consortium.sites[:2], replace(consortium.sites[2], nodes=(node,)))
            world.describe_consortium = lambda: replace(consortium, sites=sites)
            silent_peer = SimpleNamespace(name=node.name, call=AsyncMock(side_effect=UnreachableError("")))

            async def fetch_weights(sha256, *_):
                if sha256 == held_sha256 and not timers:
                    holder.is_reachable = False
                    loop = asyncio.get_running_loop()
                    timers.append(loop.call_later(outage_s, setattr, holder, "is_reachable", True))
                if sha256 == held_sha256 and not holder.is_reachable:
                    await asyncio.sleep(0.01)
                    await ModelStore(tmp_path).fetch(sha256, [(silent_peer, READ_MODEL)])

            def record_call(site, method_name, request):
                if method_name == "store_model" and request.manifest == signed:
                    weight_flags.append(request.has_weights)
                return handle_call(site, method_name, request)

            world.models.fetch, world.handle_call = fetch_weights, record_call
            await world.restart_coordinator()
            await asyncio.sleep(60)
            assert sorted((await world.get_leader()).history.manifests) == expected_versions
            assert timers
            assert all(weight_flags)

    run_in_virtual_time(run_scenario())


def block_downloads(world, versions):
    """The node of site-2 times out for the weights of `versions`. Return their digests, as a live set."""
    node, consortium = NodeEntry(name="node", address="host:1", shards=(0,)), world.describe_consortium()
    sites = (*consortium.sites[:2], replace(consortium.sites[2], nodes=(node,)))
    world.describe_consortium = lambda: replace(consortium, sites=sites)
    manifests = world.sites["site-2"].witness.manifests
    digests = {decode_signed(manifests[version], Manifest).model.sha256 for version in versions}

    async def fetch_weights(sha256, *_):
        if sha256 in digests:
            raise UnavailableError("no source delivered the weights", silent_sources=[node.name])

    world.models.fetch = fetch_weights
    return digests


async def interrupt_publication(world, holders):
    """Leave the coordinator stopped, without a registry, after only `holders` have stored version 2."""
    await world.wait_for_active_version(1)
    await asyncio.sleep(5)
    process = world.find_leading_process()
    call_site = process.call_site

    async def delay_storage(site, method, *arguments):
        if method.name == "store_model" and site.name not in holders:
            await asyncio.sleep(1_000)
        return await call_site(site, method, *arguments)

    process.call_site = delay_storage
    await (await world.get_leader()).start_round()
    while not all(2 in world.sites[name].witness.manifests for name in holders):
        await asyncio.sleep(0.0001)
    await world.stop_coordinator("coordinator-0")
    world.registry = {}


@pytest.mark.parametrize("reply_delay_s", [0, 2])
def test_takeover_abandons_a_version_whose_only_holder_delivers_no_weights(reply_delay_s):
    async def run_scenario():
        async with start_consortium() as world:
            await interrupt_publication(world, ["site-2"])
            blocked_digests = block_downloads(world, [2])
            await world.restart_coordinator()
            call_site = world.processes["coordinator-0"].call_site

            async def delay_call(site, *arguments):
                await asyncio.sleep(reply_delay_s * (site.name == "site-0"))
                return await call_site(site, *arguments)

            world.processes["coordinator-0"].call_site = delay_call
            assert (await world.get_leader(timeout_s=15)).get_round(1).state == "failed"
            await asyncio.sleep(15)
            blocked_digests.clear()
            world.registry = {}
            await world.restart_coordinator()
            assert await world.list_model_states() == ["active"]
            assert (await world.run_round()).model_version == 3

    run_in_virtual_time(run_scenario())


@in_consortium()
async def test_takeover_abandons_no_version_that_a_majority_may_hold(world):
    await interrupt_publication(world, ["site-1", "site-2"])
    blocked_digests = block_downloads(world, [2])
    world.sites["site-1"].is_reachable = False
    await world.restart_coordinator()
    await asyncio.sleep(60)
    assert world.find_leading_process() is None
    blocked_digests.clear()
    assert (await world.get_leader()).get_round(1).model_version == 2


@in_consortium()
async def test_full_recovery_waits_for_weights_that_a_silent_node_may_hold(world):
    await restore_from_unequal_backups(world)
    blocked_digests = block_downloads(world, [3, 4])
    await world.restart_coordinator()
    await asyncio.sleep(60)
    assert world.find_leading_process() is None
    blocked_digests.clear()
    assert (await wait_for_recovery(world)).rollback_of == 4
    assert sorted((await world.get_leader()).history.manifests)[:-1] == [1, 2, 3, 4]


@in_consortium()
async def test_abandoned_number_is_not_reused_after_the_sites_are_restored(world):
    await asyncio.sleep(10)
    backups = [back_up_site(site) for site in world.sites.values()]
    await interrupt_publication(world, ["site-2"])
    world.sites["site-2"].is_reachable = False
    await world.restart_coordinator()
    assert 2 in (await world.get_leader()).history.abandoned
    registry = world.registry
    await restore_sites(world, backups)
    world.registry = registry
    world.sites["site-2"].is_reachable = True
    await world.restart_coordinator()
    assert (await world.run_round()).model_version > 3
    assert 2 not in (await world.get_leader()).history.manifests


@in_consortium()
async def test_round_repeats_a_failed_download_of_its_base(world):
    await world.wait_for_active_version(1)
    fetch = world.models.fetch
    lose_weights(world, (await world.get_leader()).history.manifests[1].model.sha256)
    asyncio.get_running_loop().call_later(2, setattr, world.models, "fetch", fetch)
    assert (await world.run_round()).state == "committed"


@in_consortium()
async def test_round_survives_a_short_outage_while_it_reserves_its_version(world):
    await world.wait_for_active_version(1)
    leader, process = await world.get_leader(), world.find_leading_process()
    await leader.start_round()
    for is_isolated in (True, False):
        process.is_isolated = is_isolated
        await asyncio.sleep(4)
    assert leader.get_round(1).state == "committed"
