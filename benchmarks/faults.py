"""Pauses of node processes."""

import contextlib
import heapq
import os
import random
import signal
import threading
import time
from collections.abc import Iterator, Sequence

from benchmarks.profiles import STALL_FRACTION

PAUSE_S = 0.2


def send_signal(pid: int, signal_number: int) -> None:
    # A scenario may have killed the process.
    with contextlib.suppress(ProcessLookupError):
        os.kill(pid, signal_number)


@contextlib.contextmanager
def pause_at_random(pids: Sequence[int], fraction: float = STALL_FRACTION) -> Iterator[None]:
    """Stop each process for `PAUSE_S` at a time, `fraction` of the time. All are resumed on exit."""
    stop = threading.Event()

    def draw_pause(pid: int) -> tuple[float, int, int]:
        return time.monotonic() + random.expovariate(fraction / (1 - fraction) / PAUSE_S), pid, signal.SIGSTOP

    def send_signals() -> None:
        events = sorted(map(draw_pause, pids))
        while events and not stop.wait(events[0][0] - time.monotonic()):
            _, pid, signal_number = events[0]
            send_signal(pid, signal_number)
            resumption = (time.monotonic() + PAUSE_S, pid, signal.SIGCONT)
            heapq.heapreplace(events, resumption if signal_number == signal.SIGSTOP else draw_pause(pid))

    thread = threading.Thread(target=send_signals, name="pauses")
    thread.start()
    try:
        yield
    finally:
        stop.set()
        thread.join()
        for pid in pids:
            send_signal(pid, signal.SIGCONT)
