"""One contract for both registries, then what is particular to each."""

import asyncio
import secrets
import shutil
import signal
from contextlib import asynccontextmanager

import pytest

from tenbridge.errors import UnavailableError
from tenbridge.registry import etcd, leadership
from tenbridge.registry.base import MAX_WRITES_PER_TRANSACTION
from tenbridge.registry.leadership import Election, LeadershipLostError
from tenbridge.registry.sqlite import SqliteRegistry


@pytest.fixture(autouse=True)
def isolate_etcd_keys(monkeypatch):
    monkeypatch.setattr(etcd, "KEY_PREFIX", f"{secrets.token_hex(4)}/")


@asynccontextmanager
async def open_etcd(cluster):
    registry = etcd.EtcdRegistry(cluster.config)
    try:
        yield registry
    finally:
        await registry.close()


@pytest.fixture(params=["sqlite", "etcd"])
def run_contract(request, tmp_path):
    cluster = request.getfixturevalue("etcd_cluster") if request.param == "etcd" else None

    async def run_scenario(scenario):
        if cluster is None:
            return await scenario(SqliteRegistry(tmp_path / "registry.sqlite"))
        async with open_etcd(cluster) as registry:
            return await scenario(registry)

    return lambda scenario: asyncio.run(run_scenario(scenario))


def test_swap_applies_all_writes_or_none(run_contract):
    async def check_swaps(registry):
        assert not await registry.compare_and_swap("key", b"", {"key": b"0"})
        assert await registry.compare_and_swap("key", None, {"key": b"1", "empty": b"", "größe": b"\0\xff"})
        assert not await registry.compare_and_swap("key", None, {"key": b"2", "other": b"2"})
        assert not await registry.compare_and_swap("key", b"stale", {"key": b"3", "other": b"3"})
        assert await registry.compare_and_swap("key", b"1", {"key": b"4"})
        assert await registry.read_prefix("") == {"key": b"4", "empty": b"", "größe": b"\0\xff"}

    run_contract(check_swaps)


def test_repeated_swap_succeeds_without_writing_again(run_contract):
    async def repeat_swap(registry):
        assert await registry.compare_and_swap("key", None, {"key": b"1", "value": b"first"})
        assert await registry.compare_and_swap("value", b"first", {"value": b"second"})
        assert await registry.compare_and_swap("key", None, {"key": b"1", "value": b"first"})
        assert await registry.read_prefix("value") == {"value": b"second"}

    run_contract(repeat_swap)


def test_prefix_is_literal_and_the_largest_transaction_fits(run_contract):
    async def write_batch(registry):
        entries = {f"a_/{index}": bytes(4096) for index in range(MAX_WRITES_PER_TRANSACTION)}
        assert await registry.compare_and_swap("ab/", None, {"ab/": b"1", "a_0": b"2", **entries})
        assert await registry.read_prefix("a_/") == entries

    run_contract(write_batch)


def test_one_of_concurrent_swaps_wins(run_contract):
    async def race_swaps(registry):
        swaps = [registry.compare_and_swap("key", None, {"key": bytes([index])}) for index in range(8)]
        results = await asyncio.gather(*swaps)
        assert results.count(True) == 1
        assert await registry.read_prefix("key") == {"key": bytes([results.index(True)])}

    run_contract(race_swaps)


def test_takeover_fences_the_previous_leader(run_contract, monkeypatch):
    monkeypatch.setattr(leadership, "TAKEOVER_TIMEOUT_S", 0.1)

    async def take_over(registry):
        first_lease = await Election(registry, "first").acquire_lease()
        await first_lease.commit({"value": b"first"})
        second_lease = await Election(registry, "second").acquire_lease()
        with pytest.raises(LeadershipLostError):
            await first_lease.commit({"value": b"late"})
        assert (await second_lease.read_entries())["value"] == b"first"

    run_contract(take_over)


def test_cancelled_commit_keeps_the_lease(run_contract):
    async def cancel_commit(registry):
        lease = await Election(registry, "leader").acquire_lease()
        commit = asyncio.create_task(lease.commit({"value": b"1"}))
        await asyncio.sleep(0)
        commit.cancel()
        await lease.commit({"value": b"2"})
        assert (await lease.read_entries())["value"] == b"2"

    run_contract(cancel_commit)


@pytest.mark.parametrize("fault", ["wipe", "roll back", "corrupt"])
def test_sqlite_leader_notices_a_damaged_file(tmp_path, fault):
    path = tmp_path / "data" / "registry.sqlite"

    async def damage_registry():
        election = Election(SqliteRegistry(path), "leader")
        lease = await election.acquire_lease()
        backup = path.read_bytes()
        await lease.commit({"value": b"1"})
        if fault == "wipe":
            shutil.rmtree(path.parent)
        else:
            path.write_bytes(backup if fault == "roll back" else b"x" * 8192)
        with pytest.raises(LeadershipLostError):
            await lease.commit({"value": b"2"})
        assert "value" not in await (await election.acquire_lease()).read_entries()

    asyncio.run(damage_registry())


def test_etcd_history_is_compacted(etcd_cluster, monkeypatch):
    monkeypatch.setattr(etcd, "RETAINED_REVISIONS", 2)

    async def read_old_revision():
        async with open_etcd(etcd_cluster) as registry:
            lease = await Election(registry, "leader").acquire_lease()
            for _ in range(6):
                await lease.commit({})
            with pytest.raises(UnavailableError, match="compacted"):
                await registry._call("range", {"key": "AA==", "revision": "1"})

    asyncio.run(read_old_revision())


def test_etcd_lease_survives_a_paused_member(etcd_cluster, monkeypatch):
    monkeypatch.setattr(leadership, "COMMIT_TIMEOUT_S", 120)

    async def pause_first_member():
        async with open_etcd(etcd_cluster) as registry:
            lease = await Election(registry, "leader").acquire_lease()
            etcd_cluster.processes[0].send_signal(signal.SIGSTOP)
            try:
                await lease.commit({"value": b"1"})
                assert (await lease.read_entries())["value"] == b"1"
            finally:
                etcd_cluster.processes[0].send_signal(signal.SIGCONT)

    asyncio.run(pause_first_member())


def test_etcd_is_read_in_pages_of_one_revision(etcd_cluster, monkeypatch):
    entries = {f"key-{index:03d}": b"old" for index in range(10 * MAX_WRITES_PER_TRANSACTION)}
    keys, page_sizes = list(entries), []

    async def write_between_pages():
        async with open_etcd(etcd_cluster) as reader, open_etcd(etcd_cluster) as writer:
            for start in range(0, len(keys), MAX_WRITES_PER_TRANSACTION):
                batch = dict.fromkeys(keys[start : start + MAX_WRITES_PER_TRANSACTION], b"old")
                assert await writer.compare_and_swap(keys[start], None, batch)
            call = reader._call

            async def call_and_write(operation, request):
                reply = await call(operation, request)
                page_sizes.append(len(reply["kvs"]))
                assert await writer.compare_and_swap(keys[-1], b"old", {keys[-1]: b"new", "later": b"new"})
                return reply

            monkeypatch.setattr(reader, "_call", call_and_write)
            assert await reader.read_prefix("") == entries

    asyncio.run(write_between_pages())
    assert max(page_sizes) < sum(page_sizes) == len(entries)


def test_slow_read_of_all_entries_does_not_block_renewals(run_contract, monkeypatch):
    async def renew_during_read(registry):
        lease = await Election(registry, "leader").acquire_lease()
        await lease.commit({"value": b"1"})
        read_prefix = registry.read_prefix

        async def read_and_renew(prefix):
            entries = await read_prefix(prefix)
            if not prefix:
                await asyncio.wait_for(lease.commit({}), 20)
            return entries

        monkeypatch.setattr(registry, "read_prefix", read_and_renew)
        assert (await lease.read_entries())["value"] == b"1"

    run_contract(renew_during_read)
