import os
import subprocess
import sys

from tests.faults.machine import is_process_running

RESTART_REPEATEDLY = """
import os, sys
if remaining_count := int(sys.argv[-1]):
    os.execv(sys.executable, [*sys.orig_argv[:-1], str(remaining_count - 1)])
print(flush=True)
sys.stdin.read()
"""


def test_a_process_runs_through_execv_and_until_it_exits():
    command = [sys.executable, "-S", "-c", RESTART_REPEATEDLY, "marker", "50"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        os.set_blocking(process.stdout.fileno(), False)
        while not process.stdout.read():
            assert is_process_running(process.pid, b"marker")
        assert not is_process_running(process.pid, b"another cluster")
        process.kill()
        os.waitid(os.P_PID, process.pid, os.WEXITED | os.WNOWAIT)
        assert not is_process_running(process.pid, b"marker")
    assert not is_process_running(process.pid, b"marker")
