"""A damaged registry is rebuilt from the sites, and never yields other entries than were written."""

import asyncio
import random
import sqlite3
from contextlib import closing, suppress

import pytest

from tenbridge.errors import UnavailableError
from tenbridge.registry import leadership
from tenbridge.registry.leadership import Election
from tenbridge.registry.sqlite import SqliteRegistry
from tests.simulation.rollout_consortium import run_in_virtual_time, start_consortium

ENTRIES = {f"models/{version}": random.Random(version).randbytes(8) for version in range(3)}


class UnsyncedConnection(sqlite3.Connection):
    """Spares thousands of transactions their fsync."""

    def execute(self, statement, *parameters):
        return super().execute(statement.replace("synchronous = EXTRA", "synchronous = OFF"), *parameters)


async def read_as_leader(path):
    election = Election(SqliteRegistry(path), "leader")
    async with asyncio.timeout(60):
        for _ in range(2):
            with suppress(UnavailableError):
                entries = await (await election.acquire_lease()).read_entries()
                del entries[leadership.LEADER_KEY]
                return entries
    pytest.fail("the registry stays unavailable")


def test_flipped_bit_in_sqlite_leaves_all_entries_or_an_empty_registry(tmp_path, monkeypatch):
    connect = sqlite3.connect
    monkeypatch.setattr(
        sqlite3, "connect", lambda path, **options: connect(path, factory=UnsyncedConnection, **options)
    )
    path = tmp_path / "registry.sqlite"

    async def flip_bits():
        await (await Election(SqliteRegistry(path), "leader").acquire_lease()).commit(ENTRIES)
        content = path.read_bytes()
        used_offsets = [offset for offset in range(len(content)) if any(content[offset : offset + 4])]
        for offset in used_offsets:
            for mask in (1 << offset % 7, 0x80):
                path.write_bytes(content[:offset] + bytes([content[offset] ^ mask]) + content[offset + 1 :])
                assert await read_as_leader(path) in (ENTRIES, {}), f"offset={offset} mask={mask}"

    run_in_virtual_time(flip_bits())


def test_sqlite_file_without_a_checksum_gets_one(tmp_path):
    path = tmp_path / "registry.sqlite"
    with closing(sqlite3.connect(path, isolation_level=None)) as connection:
        connection.execute("CREATE TABLE entries (key TEXT PRIMARY KEY, value BLOB)")
        connection.executemany("INSERT INTO entries VALUES (?, ?)", ENTRIES.items())
    assert run_in_virtual_time(read_as_leader(path)) == ENTRIES
    path.write_bytes(path.read_bytes().replace(ENTRIES["models/1"], bytes(8)))
    assert run_in_virtual_time(read_as_leader(path)) == {}
    assert path.with_suffix(".corrupt").exists()


@pytest.mark.parametrize("key", ["models/1", "models/3"])
def test_write_by_an_earlier_release_is_no_corruption(tmp_path, key):
    path = tmp_path / "registry.sqlite"
    assert run_in_virtual_time(SqliteRegistry(path).compare_and_swap("models/0", None, ENTRIES))
    with closing(sqlite3.connect(path, isolation_level=None)) as connection:
        connection.execute("REPLACE INTO entries VALUES (?, ?)", (key, b"downgraded"))
    assert run_in_virtual_time(read_as_leader(path)) == ENTRIES | {key: b"downgraded"}
    path.write_bytes(path.read_bytes().replace(b"downgraded", bytes(10)))
    assert run_in_virtual_time(read_as_leader(path)) == {}


@pytest.mark.parametrize(
    ("key", "offset"),
    [("models/1", 0), ("models/1", 60), ("rounds/1", 0), ("checkpoint", 0), ("schedule", 0)],
)
def test_invalid_entry_is_replaced_from_the_sites(key, offset):
    async def damage_entry():
        async with start_consortium() as world:
            await world.run_round()
            await world.wait_for_active_version(2)
            expected_manifest = world.registry["models/1"]
            value = bytearray(world.registry[key])
            value[offset] ^= 0x01 if offset else 0x80
            world.registry[key] = bytes(value)
            await world.restart_coordinator()
            assert (await world.run_round()).model_version == 3
            assert world.registry["models/1"] == expected_manifest

    run_in_virtual_time(damage_entry())


def test_write_to_a_registry_with_a_checksum_but_no_trigger_is_no_corruption(tmp_path):
    path = tmp_path / "registry.sqlite"
    assert run_in_virtual_time(SqliteRegistry(path).compare_and_swap("models/0", None, ENTRIES))
    with closing(sqlite3.connect(path, isolation_level=None)) as connection:
        connection.execute("DROP TRIGGER delete_checksum")
        connection.execute("REPLACE INTO entries VALUES (?, ?)", ("models/3", b"downgraded"))
    assert run_in_virtual_time(read_as_leader(path)) == ENTRIES | {"models/3": b"downgraded"}
