"""Writes a JSON line for each stall of a server's event loop: its duration, its CPU time and its stacks.

A thread samples the stacks, so it sees the loop only where that releases the GIL.
"""

import asyncio
import gc
import json
import os
import sys
import threading
import time
import traceback
from pathlib import Path

import uvloop

TIMER_INTERVAL_S = 0.005
SAMPLE_INTERVAL_S = 0.012
MIN_STALL_S = 0.03
STACK_DEPTH = 3


class LoopProbe:
    def __init__(self, path: Path) -> None:
        self._output = path.open("a", buffering=1)
        self._timer_time, self._cpu_s = time.monotonic(), time.thread_time()
        self._collection_s = self._collection_start_time = 0.0
        self._stacks: list[str] = []
        gc.callbacks.append(self._record_collection)
        threading.Thread(target=self._sample_stacks, args=(threading.get_ident(),), daemon=True).start()
        self._handle_timer()

    def _handle_timer(self) -> None:
        now, cpu_s = time.monotonic(), time.thread_time()
        if now - self._timer_time > MIN_STALL_S:
            stall = {
                "time": time.time(),
                "duration_s": now - self._timer_time,
                "cpu_s": cpu_s - self._cpu_s,
                "collection_s": self._collection_s,
                "stacks": self._stacks,
            }
            print(json.dumps(stall), file=self._output)
        self._timer_time, self._cpu_s, self._collection_s, self._stacks = now, cpu_s, 0.0, []
        asyncio.get_running_loop().call_later(TIMER_INTERVAL_S, self._handle_timer)

    def _record_collection(self, phase: str, _: dict) -> None:
        if phase == "start":
            self._collection_start_time = time.monotonic()
        else:
            self._collection_s += time.monotonic() - self._collection_start_time

    def _sample_stacks(self, thread_id: int) -> None:
        while True:
            time.sleep(SAMPLE_INTERVAL_S)
            if time.monotonic() - self._timer_time > MIN_STALL_S - SAMPLE_INTERVAL_S:
                frames = list(traceback.walk_stack(sys._current_frames()[thread_id]))[:STACK_DEPTH]
                self._stacks.append(
                    " < ".join(f"{each.f_globals['__name__']}:{line}" for each, line in frames)
                )
                del frames


def install_probe(directory: Path, module_name: str) -> None:
    run = uvloop.run

    async def run_with_probe(coroutine):
        LoopProbe(directory / f"{module_name}-{os.getpid()}.jsonl")
        return await coroutine

    uvloop.run = lambda coroutine, **options: run(run_with_probe(coroutine), **options)
