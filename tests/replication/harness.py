"""Replication hosts with real disks, connected inside one event loop."""

import asyncio
import contextlib
import shutil

import msgspec

from tenbridge.clock import read_clock
from tenbridge.errors import UnavailableError
from tenbridge.files import write_atomically
from tenbridge.protocol.configuration import find_configuration
from tenbridge.replication.host import ReplicationHost
from tenbridge.replication.settings import LogLimits
from tests.support.async_waiting import wait_until

SMALL_LIMITS = LogLimits(
    window_bytes=20_000, max_cached_bytes=50_000, segment_bytes=20_000, checkpoint_bytes=50_000
)


class ListStateMachine:
    """Keeps every payload in a list. Only `flush` and `install_snapshot` make it durable."""

    def __init__(self, path):
        self.path = path
        self.installed_snapshot_count = 0
        self._load_entries()

    def _load_entries(self):
        self.entries = msgspec.msgpack.decode(self.path.read_bytes()) if self.path.exists() else []

    @property
    def applied_index(self):
        return len(self.entries)

    @property
    def applied_term(self):
        return self.entries[-1][0] if self.entries else 0

    @property
    def configuration(self):
        return next(
            filter(None, (find_configuration(payload) for _, payload in reversed(self.entries))), None
        )

    @property
    def payloads(self):
        return [payload for _, payload in self.entries if payload and not find_configuration(payload)]

    def apply_entry(self, index, term, payload):
        assert index == len(self.entries) + 1
        self.entries.append([term, payload])
        return index

    def flush(self):
        write_atomically(self.path, msgspec.msgpack.encode(list(self.entries)))

    def create_snapshot(self, directory):
        entries = list(self.entries)
        directory.mkdir()
        (directory / "entries").write_bytes(msgspec.msgpack.encode(entries))
        (directory / "empty").touch()
        return len(entries), entries[-1][0]

    def prepare_snapshot(self, directory):
        return (directory / "entries").read_bytes()

    def install_snapshot(self, directory, prepared):
        assert prepared == (directory / "entries").read_bytes()
        assert (directory / "empty").exists()
        (directory / "entries").replace(self.path)
        self._load_entries()
        self.installed_snapshot_count += 1


class HostCluster:
    """`filter_payload(sender, recipient, payload)` returns the payload to deliver, or None to drop it."""

    def __init__(self, directory, member_count=3, group_count=1, limits=None, lease_duration_s=2.0):
        self.directory = directory
        self.names = [f"node-{index}" for index in range(member_count)]
        self.groups = range(group_count)
        self.limits = limits
        self.lease_duration_s = lease_duration_s
        self.hosts = {}
        self.tasks = {}
        self.state_machines = {}
        self.filter_payload = lambda sender, recipient, payload: payload

    async def __aenter__(self):
        for name in self.names:
            self.start_node(name)
        return self

    async def __aexit__(self, *exception):
        for name in list(self.hosts):
            await self.stop_node(name)

    def start_node(self, name):
        directory = self.directory / name
        directory.mkdir(exist_ok=True)
        machines = {group: ListStateMachine(directory / f"state-{group}") for group in self.groups}
        self.state_machines[name] = machines

        def send(recipient, payload):
            payload = self.filter_payload(name, recipient, payload)
            if payload is not None and recipient in self.hosts:
                asyncio.get_running_loop().call_soon(self.hosts[recipient].receive, name, payload)

        groups = {group: (self.names, machine) for group, machine in machines.items()}
        self.hosts[name] = ReplicationHost(name, directory, groups, send, self.lease_duration_s, self.limits)
        self.tasks[name] = asyncio.create_task(self.hosts[name].run())

    async def stop_node(self, name):
        """Stop without flushing, and raise the host's failure if it had one."""
        del self.hosts[name]
        task = self.tasks.pop(name)
        task.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await task

    def wipe_disk(self, name):
        shutil.rmtree(self.directory / name)

    def list_segments(self, name):
        return sorted((self.directory / name / "shard-0" / "log").glob("*.log"))

    def get_replica(self, name, group=0):
        return self.hosts[name].replicas[group]

    def get_payloads(self, name, group=0):
        return self.state_machines[name][group].payloads

    def has_lease(self, name):
        return self.get_replica(name).has_lease(read_clock())

    async def wait_for_leader(self, group=0):
        return await wait_until(
            lambda: next((name for name in self.hosts if self.get_replica(name, group).is_leader), None)
        )

    async def wait_for_roles(self):
        """Return the leader and then the followers, once every replica holds a lease."""
        await self.write(b"")
        await wait_until(lambda: all(self.has_lease(name) for name in self.hosts))
        leader = await self.wait_for_leader()
        return leader, *(name for name in self.hosts if name != leader)

    async def write(self, payload, group=0, barrier=False):
        async with asyncio.timeout(60):
            while True:
                replica = self.get_replica(await self.wait_for_leader(group), group)
                try:
                    return await replica.propose(payload, barrier=barrier)
                except UnavailableError:
                    await asyncio.sleep(0.01)

    async def check_payloads(self, expected_payloads, group=0):
        """Every running replica must hold exactly these payloads; a retried write may appear twice."""
        for name in self.hosts:
            await asyncio.wait_for(self.get_replica(name, group).confirm_read(), 60)
            assert list(dict.fromkeys(self.get_payloads(name, group))) == expected_payloads
