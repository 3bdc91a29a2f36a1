"""The processes of a cluster on this machine, controlled through the CLI and signals."""

import asyncio
import os
import signal
import subprocess
import sys
from contextlib import contextmanager, suppress
from pathlib import Path

from tests.faults import disks
from tests.faults.cluster_file import load_cluster_file
from tests.faults.network import Network
from tests.support.commands import COMMAND

NAMESPACE_VARIABLE = "FAULTS_PARENT_NAMESPACE"


class StartError(Exception):
    pass


def enter_private_namespaces():
    """Execute this program again in new network and mount namespaces, unless that has been done."""
    namespace = os.readlink("/proc/self/ns/net")
    if os.environ.setdefault(NAMESPACE_VARIABLE, namespace) == namespace:
        os.execvp("unshare", ["unshare", "--net", "--mount", sys.executable, *sys.orig_argv[1:]])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def is_process_running(pid, argument):
    """The command line is compared, because the pid of an exited process may have been reused.

    It is empty during `execv`, and also in an exiting process and a kernel thread, which have these flags.
    """
    exiting_flag, kernel_thread_flag = 0x4, 0x200000
    with suppress(FileNotFoundError, ProcessLookupError):
        if command_line := Path(f"/proc/{pid}/cmdline").read_bytes():
            return argument in command_line
        flags = int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[6])
        return not flags & (exiting_flag | kernel_thread_flag)
    return False


class Machine:
    """With `is_privileged`, each process gets its own group id, and its own file system unless it is etcd."""

    def __init__(self, directory, is_privileged, gateway_process_count):
        self.directory = directory
        self.is_privileged = is_privileged
        self.gateway_process_count = gateway_process_count
        self.network = None
        # Further environment variables, by process name.
        self.environments = {}
        self.sync_delay_directory = None

    @property
    def cluster(self):
        return load_cluster_file(self.directory / "cluster.json")

    def get_data_directory(self, name):
        return self.cluster.get_process(name).data_directory

    def preload_sync_delay(self):
        """Build `sync_delay.c`, and load it into every process that starts from now on."""
        self.sync_delay_directory = directory = self.directory.parent / "sync_delays"
        directory.mkdir()
        library, source = directory / "sync_delay.so", Path(__file__).with_name("sync_delay.c")
        definition = f'-DSYNC_DELAY_DIRECTORY="{directory}"'
        subprocess.run(["cc", "-shared", "-fPIC", definition, "-o", library, source], check=True)
        os.environ["LD_PRELOAD"] = str(library)

    @contextmanager
    def delay_syncs(self, names, delay_ms):
        paths = [self.sync_delay_directory / str(self.cluster.get_process(name).pid) for name in names]
        for path in paths:
            path.write_bytes(bytes(delay_ms))
        yield
        for path in paths:
            path.unlink()

    async def replace_disk(self, name, source=None):
        """Give the stopped process a copy of the directory `source`, or else an empty disk."""
        if source:
            await asyncio.to_thread(disks.copy_directory, source, self.get_data_directory(name))
        else:
            await asyncio.to_thread(disks.clear_directory, self.get_data_directory(name))

    async def start_cluster(self, options):
        await self._run_cluster_command("up", *options)
        if self.gateway_process_count > 1:
            await self._set_gateway_process_count()
        if self.is_privileged:
            await self.stop_cluster()
            self.network = Network(self.cluster)
            for process in self.cluster.processes:
                if process.role != "etcd":
                    disks.mount_file_system(process.data_directory)
            for role in ("etcd", "node", "coordinator", "gateway"):
                await self.start(self.cluster.list_names(role))

    async def stop_cluster(self):
        if (self.directory / "cluster.json").exists():
            await self._run_cluster_command("down")

    async def start(self, names):
        """Start those of `names` that are not running."""
        group_ids = self.network.group_ids if self.network else {}
        commands = [
            self._run_cluster_command(
                "start", name, group_id=group_ids.get(name), environment=self.environments.get(name)
            )
            for name in self.list_stopped(names)
        ]
        for result in await asyncio.gather(*commands, return_exceptions=True):
            if result:
                raise result

    async def kill(self, names, signal_number=signal.SIGKILL):
        """Send the signal, and return once the processes and their children have exited."""
        group_ids = self.send_signal(names, signal_number)
        while group_ids.intersection((await asyncio.to_thread(read_process_groups)).values()):
            await asyncio.sleep(0.05)

    def send_signal(self, names, signal_number):
        """Signal the process groups that belong to `names`, and return their ids."""
        cluster = self.cluster
        group_ids = {cluster.get_process(name).pid for name in names if self._is_running(cluster, name)}
        for group_id in group_ids:
            with suppress(ProcessLookupError):
                os.killpg(group_id, signal_number)
        return group_ids

    def list_stopped(self, names):
        cluster = self.cluster
        return [name for name in names if not self._is_running(cluster, name)]

    def list_child_pids(self, name):
        pid = self.cluster.get_process(name).pid
        return sorted(child for child, group_id in read_process_groups().items() if group_id == pid != child)

    async def _set_gateway_process_count(self):
        """A gateway of a local cluster has one process by default."""
        names = self.cluster.list_names("gateway")
        await self.kill(names)
        for name in names:
            path = Path(self.cluster.get_process(name).kit_directory) / "config.toml"
            path.write_text(f"min_processes = {self.gateway_process_count}\n{path.read_text()}")
        await self.start(names)

    def _is_running(self, cluster, name):
        return is_process_running(cluster.get_process(name).pid, bytes(self.directory))

    async def _run_cluster_command(self, action, *arguments, group_id=None, environment=None):
        command = [*COMMAND, "cluster", action, "--directory", self.directory, *arguments]
        process = await asyncio.create_subprocess_exec(
            *command,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            group=group_id,
            env=os.environ | (environment or {}),
        )
        output, _ = await process.communicate()
        if process.returncode:
            raise StartError(f"cluster {action} {' '.join(arguments)} failed: {output.decode()[-2000:]}")


def read_process_groups():
    """Return the process group id of each live process, by pid."""
    group_ids = {}
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with suppress(FileNotFoundError, ProcessLookupError):
            fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
            state, group_id, thread_count = fields[0], int(fields[2]), int(fields[17])
            if state != "Z" or thread_count > 1:
                group_ids[int(pid)] = group_id
    return group_ids
