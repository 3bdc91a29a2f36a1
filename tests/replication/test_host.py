"""The asyncio host with real disks."""

import asyncio
import errno
import os
import shutil
import threading
import time
from collections import Counter
from random import Random

import pytest

from tenbridge.clock import read_clock
from tenbridge.errors import (
    ConfigurationError,
    CorruptionError,
    LimitExceededError,
    NotLeaderError,
    OverloadedError,
    UnavailableError,
)
from tenbridge.limits import MAX_FRAME_BYTES
from tenbridge.replication.host import ReplicationHost
from tenbridge.replication.messages import Chunk, Probe, decode_messages, encode_messages
from tenbridge.replication.segments import SegmentedLog
from tenbridge.replication.settings import LogLimits
from tests.replication.harness import SMALL_LIMITS, HostCluster, ListStateMachine
from tests.support.async_waiting import wait_until


@pytest.fixture
def run_cluster(tmp_path):
    def run_scenario(scenario, **options):
        async def run():
            async with HostCluster(tmp_path, **options) as cluster:
                await scenario(cluster)

        asyncio.run(run())

    return run_scenario


async def write_payloads(cluster, payload_count, payload_bytes=2000):
    payloads = [bytes(1) + os.urandom(payload_bytes - 1) for _ in range(payload_count)]
    for payload in payloads:
        await cluster.write(payload)
    return payloads


def intercept_fsync(monkeypatch, directories, action):
    """Call `action` before each log fsync under one of `directories`."""
    fdatasync = os.fdatasync

    def intercept(descriptor):
        if os.readlink(f"/proc/self/fd/{descriptor}").startswith(tuple(map(str, directories))):
            action()
        fdatasync(descriptor)

    monkeypatch.setattr(os, "fdatasync", intercept)


@pytest.mark.parametrize("member_count", [1, 2, 3, 4, 5])
def test_writes_survive_a_restart_of_all_nodes(run_cluster, member_count):
    async def scenario(cluster):
        payloads = await write_payloads(cluster, 40)
        for name in cluster.names:
            await cluster.stop_node(name)
        for name in cluster.names:
            cluster.start_node(name)
        await cluster.write(b"barrier", barrier=True)
        await cluster.check_payloads([*payloads, b"barrier"])

    run_cluster(scenario, member_count=member_count, limits=SMALL_LIMITS)


def test_concurrent_proposals_share_fsyncs_and_get_their_own_results(run_cluster, monkeypatch, tmp_path):
    async def scenario(cluster):
        leader, *_ = await cluster.wait_for_roles()
        fsyncs = []
        intercept_fsync(monkeypatch, [tmp_path / leader], lambda: fsyncs.append(None))
        payloads = [b"%d" % number for number in range(500)]
        indexes = await asyncio.gather(*map(cluster.get_replica(leader).propose, payloads))
        entries = cluster.state_machines[leader][0].entries
        assert [entries[index - 1][1] for index in indexes] == payloads
        assert len(fsyncs) < 10

    run_cluster(scenario)


def test_backlog_gets_a_larger_apply_budget_in_a_busy_loop(run_cluster, monkeypatch):
    """Each entry takes longer than the minimum budget, which alone would allow one entry per turn."""
    entry_counts = [0]
    apply_entry = ListStateMachine.apply_entry

    def apply_slowly(*arguments):
        time.sleep(0.003)
        entry_counts[-1] += 1
        return apply_entry(*arguments)

    async def scenario(cluster):
        await cluster.write(b"first")
        monkeypatch.setattr(ListStateMachine, "apply_entry", apply_slowly)
        writes = asyncio.gather(*(cluster.write(b"%d" % number) for number in range(40)))
        while not writes.done():
            time.sleep(0.03)
            entry_counts.append(0)
            await asyncio.sleep(0)
        await writes
        assert max(entry_counts) > 2

    run_cluster(scenario, member_count=1)


def test_large_entries_stay_within_the_window_of_a_silent_follower(run_cluster):
    async def scenario(cluster):
        _, _, silent = await cluster.wait_for_roles()
        dropped_bytes = Counter()

        def drop_payloads(sender, recipient, payload):
            dropped_bytes[recipient] += len(payload)
            return None if recipient == silent else payload

        cluster.filter_payload = drop_payloads
        payloads = await write_payloads(cluster, 12, 1_300_000)
        assert dropped_bytes[silent] < 4_000_000
        cluster.filter_payload = lambda sender, recipient, payload: payload
        await cluster.check_payloads(payloads)

    run_cluster(scenario)


def test_idle_groups_share_one_payload_per_peer(run_cluster):
    async def scenario(cluster):
        for group in cluster.groups:
            await cluster.write(b"", group)
        probed_groups = []

        def record_probes(sender, recipient, payload):
            probed_groups.append([item.group for item in decode_messages(payload) if isinstance(item, Probe)])
            return payload

        cluster.filter_payload = record_probes
        await wait_until(lambda: [sorted(groups) for groups in probed_groups[-12:]] == [list(range(8))] * 12)

    run_cluster(scenario, group_count=8)


def test_refusals_name_their_cause(run_cluster):
    async def scenario(cluster):
        leader, follower, _ = await cluster.wait_for_roles()
        with pytest.raises(NotLeaderError) as refusal:
            await cluster.get_replica(follower).propose(b"x")
        assert refusal.value.fields == {"leader": leader}
        replica = cluster.get_replica(leader)
        with pytest.raises(LimitExceededError, match="1001 bytes exceeds max_entry_bytes=1000"):
            await replica.propose(bytes(1001))
        results = await asyncio.gather(
            *(replica.propose(bytes(1000)) for _ in range(9)), return_exceptions=True
        )
        assert [isinstance(result, OverloadedError) for result in results] == [False] * 4 + [True] * 5
        await cluster.write(b"accepted again")

    run_cluster(scenario, limits=LogLimits(max_entry_bytes=1000, max_unapplied_bytes=4000))


def test_only_replica_must_be_local(tmp_path):
    groups = {0: (["a"], ListStateMachine(tmp_path / "state"))}
    with pytest.raises(ConfigurationError, match="include 'c'"):
        ReplicationHost("c", tmp_path, groups, print, 2.5)


def test_malformed_and_foreign_payloads_are_ignored(run_cluster):
    async def scenario(cluster):
        leader, follower, _ = await cluster.wait_for_roles()
        host = cluster.hosts[leader]
        host.receive(follower, b"\xc1")
        host.receive(follower, encode_messages([Probe(99, 1, True, 0, 0, 2.0)]))
        host.receive("unknown-node", encode_messages([Probe(0, 1, True, 0, 0, 2.0)]))
        await cluster.check_payloads(await write_payloads(cluster, 1))

    run_cluster(scenario)


def test_cancelled_proposal_does_not_disturb_later_ones(run_cluster):
    async def scenario(cluster):
        leader, *_ = await cluster.wait_for_roles()
        proposal = asyncio.create_task(cluster.get_replica(leader).propose(b"cancelled", barrier=True))
        await asyncio.sleep(0)
        proposal.cancel()
        await cluster.write(b"later", barrier=True)
        await cluster.check_payloads([b"cancelled", b"later"])

    run_cluster(scenario)


def test_isolated_leader_fails_its_proposals_and_loses_them(run_cluster):
    async def scenario(cluster):
        leader, *_ = await cluster.wait_for_roles()
        cluster.filter_payload = lambda *link_and_payload: (
            None if leader in link_and_payload else link_and_payload[2]
        )
        read = asyncio.create_task(cluster.get_replica(leader).confirm_read())
        with pytest.raises(NotLeaderError):
            await cluster.get_replica(leader).propose(b"lost")
        await cluster.write(b"kept", barrier=True)
        assert not read.done()
        assert not cluster.has_lease(leader)
        cluster.filter_payload = lambda sender, recipient, payload: payload
        await read
        await cluster.check_payloads([b"kept"])

    run_cluster(scenario)


def test_gaining_sender_clock_drops_the_lease_until_the_next_probe(run_cluster):
    async def scenario(cluster):
        _, follower, _ = await cluster.wait_for_roles()
        for gain_s in (0, 5):
            cluster.hosts[follower].observe_clock("gateway", read_clock() + gain_s)
            assert not cluster.has_lease(follower)
            assert cluster.get_replica(follower).get_status().caught_up
            await wait_until(lambda: cluster.has_lease(follower))

    run_cluster(scenario)


@pytest.mark.parametrize("blocked_role", ["leader", "followers"])
def test_acknowledgement_waits_for_fsync(run_cluster, monkeypatch, tmp_path, blocked_role):
    async def scenario(cluster):
        leader, *followers = await cluster.wait_for_roles()
        release = threading.Event()
        names = [leader] if blocked_role == "leader" else followers
        intercept_fsync(monkeypatch, [tmp_path / name for name in names], lambda: release.wait(60))
        proposal = asyncio.create_task(cluster.get_replica(leader).propose(b"entry"))
        _, pending = await asyncio.wait([proposal], timeout=0.3)
        release.set()
        assert pending
        await proposal

    run_cluster(scenario)


@pytest.mark.parametrize("error_number", [errno.ENOSPC, errno.EIO])
def test_failed_fsync_stops_the_host_without_an_acknowledgement(
    run_cluster, monkeypatch, tmp_path, error_number
):
    def raise_error():
        raise OSError(error_number, os.strerror(error_number))

    async def scenario(cluster):
        (name,) = await cluster.wait_for_roles()
        payloads = await write_payloads(cluster, 3)
        replica = cluster.get_replica(name)
        with monkeypatch.context() as patch:
            intercept_fsync(patch, [tmp_path], raise_error)
            for _ in range(2):
                with pytest.raises(UnavailableError, match="has stopped"):
                    await replica.propose(b"unacknowledged")
            assert not replica.has_lease(read_clock())
            with pytest.raises(OSError, match=os.strerror(error_number)):
                await cluster.tasks.pop(name)
        cluster.start_node(name)
        await cluster.write(b"")
        assert cluster.get_payloads(name)[:3] == payloads

    run_cluster(scenario, member_count=1)


def test_state_machine_failure_stops_the_host(run_cluster):
    def raise_error(*arguments):
        raise ValueError("state machine failure")

    async def scenario(cluster):
        _, follower, _ = await cluster.wait_for_roles()
        cluster.state_machines[follower][0].apply_entry = raise_error
        await cluster.write(b"entry")
        with pytest.raises(ValueError, match="state machine failure"):
            await cluster.tasks.pop(follower)
        del cluster.hosts[follower]
        await cluster.check_payloads([b"entry"])

    run_cluster(scenario)


def damage_directory(cluster, name, damage, backup):
    directory, segments = cluster.directory / name, cluster.list_segments(name)
    if damage == "torn_tail":
        os.truncate(segments[-1], max(segments[-1].stat().st_size - 3000, 5))
    elif damage == "corrupt_middle":
        with segments[-2].open("r+b") as file:
            file.seek(500)
            file.write(bytes(64))
    elif damage == "no_log":
        shutil.rmtree(directory / "shard-0")
    elif damage == "no_state":
        (directory / "state-0").unlink()
    else:
        cluster.wipe_disk(name)
        if damage == "old_disk":
            backup.rename(directory)


@pytest.mark.parametrize(
    "damage", ["torn_tail", "corrupt_middle", "no_log", "no_state", "old_disk", "empty_disk"]
)
def test_damaged_replica_waits_for_its_peers_and_catches_up(run_cluster, tmp_path, damage):
    async def scenario(cluster):
        payloads = await write_payloads(cluster, 5)
        leader, damaged, lagging = await cluster.wait_for_roles()
        shutil.copytree(tmp_path / damaged, tmp_path / "backup")
        await cluster.stop_node(lagging)
        payloads += await write_payloads(cluster, 90)
        await cluster.stop_node(leader)
        await cluster.stop_node(damaged)
        damage_directory(cluster, damaged, damage, tmp_path / "backup")
        cluster.start_node(damaged)
        cluster.start_node(lagging)
        await wait_until(lambda: cluster.get_replica(damaged).get_status().awaited_peers == [leader])
        assert not cluster.get_replica(damaged).get_status().caught_up
        cluster.start_node(leader)
        await cluster.check_payloads(payloads)

    run_cluster(scenario, limits=SMALL_LIMITS)


def test_only_replica_refuses_to_start_with_a_gap_in_its_log(run_cluster):
    async def scenario(cluster):
        await write_payloads(cluster, 30)
        (name,) = cluster.names
        await cluster.stop_node(name)
        damage_directory(cluster, name, "corrupt_middle", None)
        with pytest.raises(CorruptionError, match="no other replica"):
            cluster.start_node(name)

    run_cluster(scenario, member_count=1, limits=LogLimits(segment_bytes=20_000))


def test_snapshot_survives_lost_and_corrupt_chunks_under_continuous_writes(run_cluster, tmp_path):
    random = Random(0)
    chunk_faults = [None, "corrupt", None, None, "drop"]

    def damage_chunks(sender, recipient, payload):
        messages = decode_messages(payload)
        for message in messages:
            if isinstance(message, Chunk) and chunk_faults:
                fault = chunk_faults.pop()
                if fault == "drop":
                    return None
                if fault == "corrupt":
                    message.content = random.randbytes(len(message.content))
        return encode_messages(messages)

    async def scenario(cluster):
        payloads = await write_payloads(cluster, 5, 1_000_000)
        leader, follower, wiped = await cluster.wait_for_roles()
        for name in (leader, follower):
            await cluster.get_replica(name).truncate_log()
        await cluster.stop_node(wiped)
        cluster.wipe_disk(wiped)
        cluster.filter_payload = damage_chunks
        cluster.start_node(wiped)
        async with asyncio.timeout(60):
            while not cluster.has_lease(wiped):
                payloads += await write_payloads(cluster, 1)
        await cluster.check_payloads(payloads)
        assert not chunk_faults
        assert cluster.state_machines[wiped][0].installed_snapshot_count == 1
        await wait_until(lambda: not any(any(path.iterdir()) for path in tmp_path.glob("*/*/snapshots")))

    run_cluster(scenario, limits=SMALL_LIMITS)


def test_lagging_follower_is_served_from_disk(run_cluster, monkeypatch):
    async def scenario(cluster):
        _, _, lagging = await cluster.wait_for_roles()
        await cluster.stop_node(lagging)
        payloads = await write_payloads(cluster, 100)
        first_indexes = []
        read_entries = SegmentedLog.read_entries

        def record_read(self, first_index, max_bytes):
            first_indexes.append(first_index)
            return read_entries(self, first_index, max_bytes)

        monkeypatch.setattr(SegmentedLog, "read_entries", record_read)
        cluster.start_node(lagging)
        await cluster.check_payloads(payloads)
        assert len(first_indexes) > 5
        assert cluster.state_machines[lagging][0].installed_snapshot_count == 0

    run_cluster(scenario, limits=SMALL_LIMITS)


def count_log_bytes(cluster, name):
    try:
        return sum(path.stat().st_size for path in cluster.list_segments(name))
    except FileNotFoundError:
        return count_log_bytes(cluster, name)


def test_log_is_compacted_by_size(run_cluster):
    async def scenario(cluster):
        await write_payloads(cluster, 100, 10_000)

        async with asyncio.timeout(60):
            while any(count_log_bytes(cluster, name) > 200_000 for name in cluster.names):
                await write_payloads(cluster, 1, 10_000)

    run_cluster(scenario, limits=SMALL_LIMITS)


def test_idle_log_is_compacted_by_age(run_cluster):
    async def scenario(cluster):
        await write_payloads(cluster, 3)
        await wait_until(lambda: all(count_log_bytes(cluster, name) < 100 for name in cluster.names))

    run_cluster(scenario, limits=LogLimits(checkpoint_interval_s=0.1))


def test_truncation_erases_applied_entries_without_forcing_a_snapshot(run_cluster):
    async def scenario(cluster):
        leader, _, lagging = await cluster.wait_for_roles()
        cluster.filter_payload = lambda sender, recipient, payload: None if recipient == lagging else payload
        await cluster.write(b"confidential")
        truncation = asyncio.create_task(cluster.get_replica(leader).truncate_log())
        await asyncio.wait([truncation], timeout=0.2)
        cluster.filter_payload = lambda sender, recipient, payload: payload
        await truncation
        await cluster.check_payloads([b"confidential"])
        for name in cluster.names:
            await cluster.get_replica(name).truncate_log()
            assert all(b"confidential" not in path.read_bytes() for path in cluster.list_segments(name))
        assert cluster.state_machines[lagging][0].installed_snapshot_count == 0

    run_cluster(scenario)


async def wait_for_applied_followers(cluster):
    """Return the leader and then the followers, once both hold the whole log and are awaited."""
    roles = await cluster.wait_for_roles()
    core = cluster.get_replica(roles[0]).core
    followers = core.leadership.followers.values()
    await wait_until(
        lambda: all(each.match_index == each.applied_index == core.log.last_index for each in followers)
    )
    await wait_until(lambda: all(each.awaited_from <= read_clock() for each in followers))
    return roles


def test_followers_have_applied_an_acknowledged_entry(run_cluster):
    async def scenario(cluster):
        leader, *followers = await wait_for_applied_followers(cluster)
        start_time = read_clock()
        for number in range(10):
            payload = b"%d" % number
            await cluster.get_replica(leader).propose(payload)
            assert [cluster.get_payloads(name)[-1:] for name in followers] == [[payload]] * 2
            await cluster.get_replica(followers[number % 2]).confirm_read()
        # Ten writes or reads that each wait for a heartbeat would take 25 s.
        assert read_clock() - start_time < 10

    run_cluster(scenario, lease_duration_s=20.0)


def test_silent_follower_is_not_awaited_until_it_has_caught_up(run_cluster):
    async def scenario(cluster):
        leader, follower, _ = await wait_for_applied_followers(cluster)
        cluster.filter_payload = lambda sender, recipient, payload: None if recipient == follower else payload
        start_time = read_clock()
        for number in range(20):
            await cluster.get_replica(leader).propose(b"%d" % number)
        # The apply timeout is 2.5 s, and 20 of them would take 50 s.
        assert 2.5 <= read_clock() - start_time < 25
        cluster.filter_payload = lambda sender, recipient, payload: payload
        await wait_for_applied_followers(cluster)
        await cluster.get_replica(leader).propose(b"last")
        assert cluster.get_payloads(follower)[-1] == b"last"

    run_cluster(scenario, lease_duration_s=20.0)


def test_applied_entry_is_acknowledged_when_its_leader_stops(run_cluster):
    async def scenario(cluster):
        leader, follower, _ = await wait_for_applied_followers(cluster)
        cluster.filter_payload = lambda sender, recipient, payload: None if recipient == follower else payload
        proposal = asyncio.create_task(cluster.get_replica(leader).propose(b"applied"))
        await wait_until(lambda: b"applied" in cluster.get_payloads(leader))
        assert not proposal.done()
        await cluster.stop_node(leader)
        assert await proposal == cluster.state_machines[leader][0].applied_index

    run_cluster(scenario, lease_duration_s=20.0)


def test_large_entries_of_several_groups_are_sent_in_payloads_within_the_frame_limit(run_cluster):
    groups, content = range(9), bytes(MAX_FRAME_BYTES // 8)

    async def scenario(cluster):
        received_groups, payload_sizes = set(), []

        def deliver_frame(sender, recipient, payload):
            payload_sizes.append(len(payload))
            received_groups.update(each.group for each in decode_messages(payload) if isinstance(each, Chunk))
            return payload

        sender, recipient = cluster.names
        cluster.filter_payload = deliver_frame
        await cluster.wait_for_leader()
        # The recipient ignores these chunks, because it has requested no snapshot.
        for group in groups:
            cluster.hosts[sender].send(recipient, Chunk(group, 0, "file", 0, 0, content))
        await wait_until(lambda: received_groups == set(groups))
        assert max(payload_sizes) <= MAX_FRAME_BYTES // 2

    run_cluster(scenario, member_count=2)


def test_snapshot_is_prepared_outside_the_event_loop(run_cluster, monkeypatch):
    threads, prepare_snapshot = [], ListStateMachine.prepare_snapshot

    def record_thread(state_machine, directory):
        threads.append(threading.current_thread())
        return prepare_snapshot(state_machine, directory)

    monkeypatch.setattr(ListStateMachine, "prepare_snapshot", record_thread)

    async def scenario(cluster):
        payloads = await write_payloads(cluster, 5)
        leader, follower, wiped = await cluster.wait_for_roles()
        for name in (leader, follower):
            await cluster.get_replica(name).truncate_log()
        await cluster.stop_node(wiped)
        cluster.wipe_disk(wiped)
        cluster.start_node(wiped)
        await wait_until(lambda: cluster.has_lease(wiped))
        await cluster.check_payloads(payloads)

    run_cluster(scenario)
    assert threads and threading.current_thread() not in threads
