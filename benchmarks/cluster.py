"""The contents of cluster.json, and control of a local cluster through `tenbridge cluster`."""

import os
import subprocess
from collections.abc import Mapping, Sequence
from pathlib import Path

import msgspec
from msgspec import Struct


class BenchmarkError(Exception):
    """The benchmark cannot continue."""


class Coordinator(Struct, frozen=True):
    urls: list[str]
    token: str


class Site(Struct, frozen=True):
    name: str
    gateway_urls: list[str]
    tokens: dict[str, str]


class Process(Struct, frozen=True):
    name: str
    role: str
    site: str | None = None
    pid: int | None = None
    data_directory: str = ""


class Cluster(Struct, frozen=True):
    """A site's position in `sites` is its number in the corpus."""

    ca_file: str
    coordinator: Coordinator
    sites: list[Site]
    processes: list[Process] = []


def read_cluster(path: Path) -> Cluster:
    return msgspec.json.decode(path.read_bytes(), type=Cluster)


def is_running(pid: int | None) -> bool:
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0] != "Z"
    except OSError:
        return False


class LocalCluster:
    """`up_arguments` apply at the first provisioning. `round_trips_ms` configures stalls/site_delays.py."""

    def __init__(
        self, executable: str, directory: Path, up_arguments: Sequence[str], round_trips_ms: Sequence[float]
    ) -> None:
        self._executable = executable
        self._directory = directory / "cluster"
        self._launch_file = directory / "launch.json"
        self._settings_file = directory / "settings.json"
        self._up_arguments = up_arguments
        # Copied now, so that the driver's own thread limits do not reach the servers.
        self._environment = dict(os.environ)
        module_paths = [str(Path(__file__).with_name("stalls")), os.environ.get("PYTHONPATH")]
        self._environment["PYTHONPATH"] = os.pathsep.join(filter(None, module_paths))
        self._environment["TENBRIDGE_ROUND_TRIPS_MS"] = " ".join(map(str, round_trips_ms))

    def read_settings(self) -> dict[str, str]:
        """The settings that `start` was ever given. The cluster keeps them across restarts."""
        return msgspec.json.decode(self._settings_file.read_bytes()) if self._settings_file.exists() else {}

    def start(self, stall_fraction: float, new_settings: Mapping[str, str]) -> Cluster:
        """Restart the cluster, unless this driver started all its processes with the same arguments."""
        settings = {**self.read_settings(), **new_settings}
        setting_arguments = [f"--set={key}={value}" for key, value in settings.items()]
        self._environment["TENBRIDGE_STALL_FRACTION"] = str(stall_fraction)
        if not (self._directory / "cluster.json").exists():
            self._run_command("up", *self._up_arguments, *setting_arguments)
        elif settings != self.read_settings() or not self._is_launch_current():
            self.stop()
            self._run_command("up", *setting_arguments)
        self._settings_file.write_bytes(msgspec.json.encode(settings))
        self._launch_file.write_bytes(self._describe_launch())
        return self._read_cluster()

    def start_processes(self, names: Sequence[str]) -> None:
        for name in names:
            self._run_command("start", name)
        self._launch_file.write_bytes(self._describe_launch())

    def start_stopped_processes(self) -> None:
        self._run_command("up")
        self._launch_file.write_bytes(self._describe_launch())

    def stop(self) -> None:
        if (self._directory / "cluster.json").exists():
            self._run_command("down")

    def read_processes(self) -> list[Process]:
        return self._read_cluster().processes

    def _read_cluster(self) -> Cluster:
        return read_cluster(self._directory / "cluster.json")

    def _describe_launch(self) -> bytes:
        pids = [process.pid for process in self.read_processes()]
        variables = ("TENBRIDGE_STALL_FRACTION", "TENBRIDGE_ROUND_TRIPS_MS")
        return msgspec.json.encode([*(self._environment[name] for name in variables), pids])

    def _is_launch_current(self) -> bool:
        return (
            self._launch_file.exists()
            and self._launch_file.read_bytes() == self._describe_launch()
            and all(is_running(process.pid) for process in self.read_processes())
        )

    def _run_command(self, command: str, *arguments: str) -> None:
        command_line = [self._executable, "cluster", command, "--directory", str(self._directory), *arguments]
        result = subprocess.run(command_line, env=self._environment, capture_output=True, text=True)
        if result.returncode != 0:
            raise BenchmarkError(
                f"{' '.join(command_line)} exited with {result.returncode}:\n{result.stdout}{result.stderr}"
            )
