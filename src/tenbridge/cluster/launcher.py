"""Runs a whole consortium on one machine. The processes outlive the launcher; nothing supervises them."""

import fcntl
import shutil
import signal
import subprocess
import sys
from collections import deque
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import closing, contextmanager
from pathlib import Path

import msgspec

from tenbridge.cluster.descriptions import EtcdDescription, SiteDescription
from tenbridge.cluster.etcd import EtcdMembership
from tenbridge.cluster.layout import Layout, LocalProcess, Topology, create_layout
from tenbridge.cluster.organisation import CONFIG_FILE, PUBLIC_MODE
from tenbridge.cluster.ports import PortReservation, is_port_free, is_port_listening
from tenbridge.cluster.processes import ProcessGroup, poll_until, signal_groups, spawn_process, stop_groups
from tenbridge.cluster.provisioning import override_settings
from tenbridge.cluster.readiness import ReadinessProbe
from tenbridge.cluster.services import build_etcd_command
from tenbridge.cluster.state import STATE_FILE, ClusterState, load_cluster_state
from tenbridge.config import Consortium, Settings, encode_config, load_config
from tenbridge.errors import ConfigurationError, DeadlineExceededError, TenbridgeError
from tenbridge.files import write_atomically
from tenbridge.validation import convert_value

START_TIMEOUT_S = 600.0
STOP_GRACE_PERIOD_S = 10.0

_LAYOUT_FILE = "layout.toml"
# A process that was killed just now still looks alive for a moment.
_EXIT_TIMEOUT_S = 1.5
_PORT_RELEASE_TIMEOUT_S = 10
_ETCD_ELECTION_TIMEOUT_S = 15
_LOG_TAIL_LINES = 15


class ProcessExitedError(TenbridgeError):
    code = "process_exited"


class Launcher:
    """Manages the cluster in `directory`. Several launchers may work on it at the same time."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory.resolve()
        self._children: dict[str, subprocess.Popen[bytes]] = {}

    def start_cluster(
        self,
        topology: Mapping[str, object],
        settings: Mapping[str, object],
        timeout_s: float = START_TIMEOUT_S,
    ) -> ClusterState:
        """Provision if necessary, start what is not running, and wait until every gateway is ready.

        `topology` holds fields of `Topology`. Changed `settings` restart all processes. After a failure,
        the processes that this call started are stopped again.
        """
        override_settings(Settings(), settings)
        self._children.clear()
        with PortReservation() as reservation:
            layout = self._prepare_cluster(topology, settings, reservation)
            processes = layout.list_processes()
            reservation.protect_ports(port for process in processes for port in process.ports)
            try:
                self._start_processes(layout, processes, timeout_s)
                state = load_cluster_state(self.directory)
                tokens = {url: site.tokens["admin"] for site in state.sites for url in site.gateway_urls}
                with closing(ReadinessProbe(tokens, Path(state.ca_file))) as probe:
                    self._wait_for(processes, probe.find_blocker, timeout_s)
            except BaseException:
                self.stop_processes(list(self._children), grace_period_s=0)
                raise
        return load_cluster_state(self.directory)

    def start_process(self, name: str, timeout_s: float = START_TIMEOUT_S) -> None:
        """Start process `name` unless it is running, and wait until it listens."""
        self.start_processes([name], timeout_s)

    def start_processes(self, names: Sequence[str], timeout_s: float = START_TIMEOUT_S) -> None:
        load_cluster_state(self.directory)
        layout = self.load_layout()
        self._start_processes(layout, list(map(layout.get_process, names)), timeout_s)

    def update_site(self, site: SiteDescription) -> None:
        """Record the nodes of `site` and their shards. The absent ones must have stopped."""
        with self.hold_lock("cluster"):
            layout, state = self.load_layout(), load_cluster_state(self.directory)
            sites = tuple(site if each.name == site.name else each for each in layout.sites)
            layout = msgspec.structs.replace(layout, sites=sites)
            processes = {process.name: process for process in layout.list_processes()}
            state.processes = [
                processes[record.name].create_record(record.pid) if record.site == site.name else record
                for record in state.processes
                if record.name in processes
            ]
            self._save_state(state)
            write_atomically(self.directory / _LAYOUT_FILE, encode_config(layout))

    def stop_processes(
        self, names: Sequence[str] | None = None, grace_period_s: float = STOP_GRACE_PERIOD_S
    ) -> None:
        """Stop the process groups `names`, by default all. `grace_period_s=0` kills them at once."""
        stop_groups(list(self._get_groups(names).values()), grace_period_s)
        for child in self._children.values():
            child.poll()

    def signal_processes(self, names: Sequence[str], signal_number: int) -> None:
        signal_groups(self._get_groups(names).values(), signal_number)

    def list_running(self) -> list[str]:
        return [name for name, group in self._get_groups().items() if group.is_leader_running()]

    def _prepare_cluster(
        self, options: Mapping[str, object], settings: Mapping[str, object], reservation: PortReservation
    ) -> Layout:
        layout_file = self.directory / _LAYOUT_FILE
        if not layout_file.exists():
            topology = _parse_topology(options)
            (self.directory / "logs").mkdir(parents=True, exist_ok=True)
            write_atomically(layout_file, encode_config(create_layout(self.directory, topology, reservation)))
        layout = self.load_layout()
        for key, value in options.items():
            if value != (existing := getattr(layout.topology, key)):
                raise ConfigurationError(
                    f"{key}={value} conflicts with {key}={existing} of the cluster in {self.directory}"
                )
        if (self.directory / STATE_FILE).exists():
            self._apply_settings(settings)
        else:
            self._save_state(layout.provision_cluster(override_settings(Settings(), settings)))
        return layout

    def _apply_settings(self, overrides: Mapping[str, object]) -> None:
        consortium_file = Path(load_cluster_state(self.directory).consortium_file)
        consortium = load_config(consortium_file, Consortium)
        settings = override_settings(consortium.settings, overrides)
        if settings != consortium.settings:
            self.stop_processes()
            updated = msgspec.structs.replace(consortium, settings=settings)
            write_atomically(consortium_file, encode_config(updated), PUBLIC_MODE)

    def _start_processes(self, layout: Layout, processes: Sequence[LocalProcess], timeout_s: float) -> None:
        names = {process.name for process in processes}
        poll_until(lambda: names.isdisjoint(self.list_running()), _EXIT_TIMEOUT_S)
        self.signal_processes(list(names), signal.SIGCONT)
        running = self.list_running()
        # A killed node may have left its worker behind.
        self.stop_processes(list(names.difference(running)), grace_period_s=0)
        stopped = [process for process in processes if process.name not in running]
        self._start_etcd(
            layout, [process for process in stopped if process.description.role == "etcd"], timeout_s
        )
        for process in stopped:
            if (role := process.description.role) != "etcd":
                config_file = process.kit_directory / CONFIG_FILE
                self._spawn_process(
                    process, [sys.executable, "-P", "-m", f"tenbridge.{role}", str(config_file)]
                )
        for process in processes:
            self._wait_until_listening(process, processes, timeout_s)

    def _start_etcd(self, layout: Layout, processes: list[LocalProcess], timeout_s: float) -> None:
        """Start members that have a log first: they may form the quorum through which empty ones rejoin."""
        if processes and shutil.which("etcd") is None:
            raise ConfigurationError("registry=etcd needs the etcd executable (3.4 or later) on PATH")
        is_new_cluster = not any(
            _has_etcd_log(layout.get_process(peer.name)) for peer in layout.operator.etcd
        )
        for process in sorted(processes, key=_has_etcd_log, reverse=True):
            if not isinstance(member := process.description, EtcdDescription):
                continue
            if is_new_cluster:
                self._spawn_process(process, build_etcd_command(layout.operator, member))
            else:
                with self.hold_lock("etcd"):
                    self._restart_etcd_member(layout, process, member, timeout_s)

    def _restart_etcd_member(
        self, layout: Layout, process: LocalProcess, member: EtcdDescription, timeout_s: float
    ) -> None:
        command = build_etcd_command(layout.operator, member)
        membership = EtcdMembership(layout.operator, member)
        running = self.list_running()
        peers = [peer for peer in layout.operator.etcd if peer.name in running]
        has_quorum = 2 * len(peers) > len(layout.operator.etcd) and poll_until(
            lambda: all(map(membership.is_serving, peers)), _ETCD_ELECTION_TIMEOUT_S
        )
        if not has_quorum:
            self._spawn_process(process, command)
            return
        if _has_etcd_log(process):
            self._spawn_process(process, command)
            child = self._children[process.name]
            poll_until(lambda: child.poll() is not None or membership.is_serving(member), timeout_s)
            if child.poll() is None:
                return
            # etcd exits when its log is older than what it acknowledged. The quorum has every entry.
            shutil.rmtree(process.data_directory / "member")
        membership.replace_member(peers[0])
        self._spawn_process(process, [*command, "--initial-cluster-state=existing"])

    def _spawn_process(self, process: LocalProcess, command: Sequence[str]) -> None:
        with self.hold_lock("cluster"):
            state = load_cluster_state(self.directory)
            for record in state.processes:
                if (
                    record.name == process.name
                    and self._get_group(record.name, record.pid).is_leader_running()
                ):
                    return
            if not poll_until(
                lambda: all(is_port_free(port, ignore_time_wait=True) for port in process.ports),
                _PORT_RELEASE_TIMEOUT_S,
            ):
                raise ConfigurationError(
                    f"name={process.name}: another program uses one of ports={process.ports}"
                )
            process.data_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
            child = spawn_process(command, self._get_marker(process.name), process.log_file)
            try:
                records = {record.name: record for record in state.processes}
                state.processes = list((records | {process.name: process.create_record(child.pid)}).values())
                self._save_state(state)
                self._children[process.name] = child
            except BaseException:
                # No later command could find an unrecorded process.
                child.kill()
                raise

    def _wait_until_listening(
        self, process: LocalProcess, watched: Sequence[LocalProcess], timeout_s: float
    ) -> None:
        blocker = f"name={process.name} does not listen on ports={process.ports}; see {process.log_file}"
        self._wait_for(
            watched, lambda: None if all(map(is_port_listening, process.ports)) else blocker, timeout_s
        )

    def _wait_for(
        self, watched: Sequence[LocalProcess], find_blocker: Callable[[], str | None], timeout_s: float
    ) -> None:
        def is_ready() -> bool:
            if find_blocker() is None:
                return True
            running = self.list_running()
            for process in watched:
                if process.name not in running:
                    raise ProcessExitedError(_describe_exit(process))
            return False

        if not poll_until(is_ready, timeout_s, interval_s=0.1) and (blocker := find_blocker()):
            raise DeadlineExceededError(f"not ready after timeout={timeout_s:g} s: {blocker}")

    def _get_groups(self, names: Sequence[str] | None = None) -> dict[str, ProcessGroup]:
        return {
            record.name: self._get_group(record.name, record.pid)
            for record in load_cluster_state(self.directory).processes
            if names is None or record.name in names
        }

    def _get_group(self, name: str, pid: int) -> ProcessGroup:
        return ProcessGroup(pid, self._get_marker(name))

    def _get_marker(self, name: str) -> str:
        return f"{name}@{self.directory}"

    def load_layout(self) -> Layout:
        layout = load_config(self.directory / _LAYOUT_FILE, Layout)
        if layout.directory != self.directory:
            raise ConfigurationError(f"directory={self.directory} must be moved back to {layout.directory}")
        return layout

    def _save_state(self, state: ClusterState) -> None:
        write_atomically(self.directory / STATE_FILE, msgspec.json.format(msgspec.json.encode(state)) + b"\n")

    @contextmanager
    def hold_lock(self, name: str) -> Iterator[None]:
        with (self.directory / f"{name}.lock").open("w") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            yield


def _parse_topology(options: Mapping[str, object]) -> Topology:
    try:
        return convert_value(options, Topology)
    except ValueError as error:
        raise ConfigurationError(str(error)) from error


def _has_etcd_log(process: LocalProcess) -> bool:
    return any(process.data_directory.glob("member/wal/*.wal"))


def _describe_exit(process: LocalProcess) -> str:
    with process.log_file.open(errors="replace") as log:
        last_lines = "".join(deque(log, maxlen=_LOG_TAIL_LINES))
    return f"name={process.name} exited. The last lines of {process.log_file}:\n{last_lines.rstrip()}"
