import os
import signal
import socket
import sys
from pathlib import Path

import pytest

from tenbridge.cluster import ports
from tenbridge.cluster.processes import ProcessGroup, signal_groups, spawn_process, stop_groups
from tenbridge.errors import UnavailableError
from tests.support import wait_until

STUBBORN_PARENT_AND_CHILD = """
import os, signal, time
signal.signal(signal.SIGTERM, signal.SIG_IGN)
os.fork()
time.sleep(300)
"""


@pytest.fixture
def group(tmp_path):
    process = spawn_process(
        [sys.executable, "-c", STUBBORN_PARENT_AND_CHILD], str(tmp_path), tmp_path / "log"
    )
    group = ProcessGroup(process.pid, str(tmp_path))
    wait_until(lambda: len(signal_groups([group], 0)) == 2)
    yield group
    stop_groups([group], 0)
    process.wait()


def test_paused_group_that_ignores_sigterm_is_stopped(group):
    signal_groups([group], signal.SIGSTOP)
    stop_groups([group], grace_period_s=0.2)
    assert signal_groups([group], 0) == {}


def test_process_that_executes_itself_again_counts_as_running(tmp_path):
    (tmp_path / "script").write_text('exec sh "$0"')
    process = spawn_process(["sh", str(tmp_path / "script")], str(tmp_path), tmp_path / "log")
    group = ProcessGroup(process.pid, str(tmp_path))
    try:
        assert all(group.is_leader_running() for _ in range(2_000))
    finally:
        process.kill()
        process.wait()


def test_child_is_stopped_after_its_leader_was_killed(group):
    os.kill(group.pid, signal.SIGKILL)
    wait_until(lambda: not group.is_leader_running())
    assert len(signal_groups([group], 0)) == 1
    stop_groups([group], grace_period_s=0)
    assert signal_groups([group], 0) == {}


def test_reused_pid_is_not_signalled(group):
    stop_groups([ProcessGroup(group.pid, "an earlier process with this pid")], grace_period_s=0)
    assert group.is_leader_running()


def test_concurrent_reservations_are_disjoint_and_not_ephemeral():
    first_ephemeral_port = int(Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split()[0])
    with ports.PortReservation() as first, ports.PortReservation() as second:
        allocated = first.allocate_ports(1_000) + second.allocate_ports(1_000)
    assert len(set(allocated)) == 2_000
    assert max(allocated) < first_ephemeral_port or first_ephemeral_port < 15_000


def test_running_process_protects_the_port_of_a_stopped_one(monkeypatch):
    with ports.PortReservation() as reservation:
        stopped_port, running_port = reservation.allocate_ports(2)
        server = socket.create_server((ports.LOOPBACK_HOST, running_port))
    monkeypatch.setattr(ports, "_FIRST_PORT", stopped_port)
    monkeypatch.setattr(ports, "_get_port_limit", lambda: stopped_port + ports._BLOCK_SIZE)
    with (
        server,
        ports.PortReservation() as reservation,
        pytest.raises(UnavailableError, match="port_count=1"),
    ):
        reservation.allocate_ports(1)
