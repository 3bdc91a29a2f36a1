import subprocess
import sys

SCRIPT = """
import asyncio, threading
from tenbridge import service, thread_watchdog

thread_watchdog.CHECK_INTERVAL_S = 0.01

def fail_before_start(thread):
    raise MemoryError

async def serve(stop_requested):
    threading.Thread._bootstrap_inner = fail_before_start
    await asyncio.to_thread(int)

service.run_service("node", serve)
"""


def test_service_exits_if_a_new_thread_dies_before_it_has_started():
    result = subprocess.run([sys.executable, "-c", SCRIPT], capture_output=True, text=True, timeout=60)
    assert result.returncode == 1 and "a new thread has not started" in result.stderr
