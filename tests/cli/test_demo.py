import os
import signal
import subprocess
import time

import pytest

from tenbridge.cluster.processes import ProcessGroup
from tenbridge.cluster.state import load_cluster_state
from tests.support.commands import COMMAND, run_command


def test_demo_passes_its_checks(tmp_path):
    output = run_command("demo", environment={"TMPDIR": str(tmp_path)}).stdout
    assert "NOT SEARCHED: site-03" in output and "All checks passed" in output
    assert not any(tmp_path.iterdir())


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM])
def test_interrupted_demo_leaves_nothing_behind(tmp_path, signal_number):
    with subprocess.Popen(
        [*COMMAND, "demo"],
        env=os.environ | {"TMPDIR": str(tmp_path)},
        stdout=subprocess.PIPE,
        text=True,
        # A test run in a shell's background inherits an ignored SIGINT.
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
    ) as demo:
        next(line for line in demo.stdout if line.startswith("4."))
        (directory,) = tmp_path.resolve().glob("tenbridge-demo-*")
        records = load_cluster_state(directory).processes
        groups = [ProcessGroup(record.pid, f"{record.name}@{directory}") for record in records]
        assert all(group.is_leader_running() for group in groups)
        demo.send_signal(signal_number)
        while all(group.is_leader_running() for group in groups) and demo.poll() is None:
            time.sleep(0.001)
        demo.send_signal(signal_number)
        demo.communicate()
    assert demo.returncode == 128 + signal_number
    assert not any(group.is_leader_running() for group in groups)
    assert not directory.exists()
