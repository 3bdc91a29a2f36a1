"""Ends a process in which `Thread.start` waits for ever.

A new thread that runs out of memory dies before it signals its start, and CPython waits without a timeout.
Thread pools start their threads from the event loop, so the process would live on without serving.
"""

import os
import sys
import threading
import time
from contextlib import suppress

CHECK_INTERVAL_S = 2.0
# Checks are counted, so that a pause of the process is no hang.
HUNG_CHECK_COUNT = 10
_MESSAGE = b"error: a new thread has not started, probably for lack of memory\n"


def start_thread_watchdog() -> None:
    threading.Thread(target=_monitor_thread_starts, name="thread watchdog", daemon=True).start()


def _list_starting_threads() -> list[threading.Thread]:
    """`Thread.start` waits for this event. Walking other threads' frames instead can crash CPython 3.11."""
    return [each for each in threading.enumerate() if not each._started.is_set()]  # type: ignore[attr-defined]


def _monitor_thread_starts() -> None:
    check_counts: dict[threading.Thread, int] = {}
    while True:
        with suppress(MemoryError):
            time.sleep(CHECK_INTERVAL_S)
            check_counts = {each: check_counts.get(each, 0) + 1 for each in _list_starting_threads()}
            if max(check_counts.values(), default=0) >= HUNG_CHECK_COUNT:
                with suppress(OSError):
                    os.write(sys.stderr.fileno(), _MESSAGE)
                os._exit(1)
