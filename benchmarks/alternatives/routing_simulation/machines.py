"""Simulated time, processors that their host withholds, event loops, and calls between processes."""

import asyncio
import bisect
import heapq
import itertools
import math
import random
from collections import Counter, deque
from collections.abc import Callable
from contextlib import nullcontext
from types import SimpleNamespace

from tenbridge.errors import TenbridgeError, UnreachableError
from tenbridge.protocol.method import Identity, Method
from tenbridge.transport.peer import Peer

START_TIME = 1_000.0
# The event loop's time for a callback, and for each message that it sends.
CALLBACK_S = 0.00006
SEND_S = 0.00007
LOCAL_ROUND_TRIP_S = 0.0004
# The durations for which a host withholds a processor are log-normal.
MEDIAN_STEAL_S = 0.003
STEAL_SIGMA = 1.0


class Scheduler:
    def __init__(self) -> None:
        self.now = START_TIME
        self._events: list[tuple[float, int, Callable[..., object], tuple]] = []
        self._sequence = itertools.count()

    def schedule_call(self, time: float, callback: Callable[..., object], *arguments: object) -> None:
        heapq.heappush(self._events, (time, next(self._sequence), callback, arguments))

    def run_events(self) -> None:
        while self._events:
            self.now, _, callback, arguments = heapq.heappop(self._events)
            callback(*arguments)
        asyncio._set_running_loop(None)


class Stalls:
    """The intervals in which a processor or a process does not run. They cover `fraction` of the time."""

    def __init__(
        self, generator: random.Random, fraction: float, median_s: float, sigma: float, end_time: float
    ) -> None:
        self.fraction = fraction
        self._starts, self._ends, time = [-math.inf], [-math.inf], START_TIME
        while fraction and time < end_time:
            time += generator.expovariate(fraction / (1 - fraction) / (median_s * math.exp(sigma**2 / 2)))
            self._starts.append(time)
            time += generator.lognormvariate(math.log(median_s), sigma)
            self._ends.append(time)
        self._starts.append(math.inf)

    def compute_end_time(self, time: float, work_s: float = 0.0) -> float:
        index = bisect.bisect(self._starts, time)
        time = max(time, self._ends[index - 1]) + work_s
        while time > self._starts[index]:
            time += self._ends[index] - self._starts[index]
            index += 1
        return time


class Handle:
    __slots__ = ("arguments", "callback")

    def __init__(self, callback: Callable[..., object] | None, arguments: tuple) -> None:
        self.callback, self.arguments = callback, arguments

    def cancel(self) -> None:
        self.callback = None


class Process:
    """An event loop and a `Network`. The loop uses the first of `processors`, and packets the last."""

    def __init__(
        self, scheduler: Scheduler, identity: Identity, processors: list[Stalls], pauses: Stalls
    ) -> None:
        self.scheduler, self.identity, self.processors, self.pauses = scheduler, identity, processors, pauses
        self.handlers: dict[Method, Callable[..., None]] = {}
        self.peers: dict[str, SimulatedPeer] = {}
        self.site = SimpleNamespace(entry=None, peers=[], watch_placement=lambda _: None)
        self.flusher = _Flusher()
        self.counts: Counter[str] = Counter()
        self.work_s = self.total_work_s = 0.0
        self.is_alive = True
        self._ready: deque[Handle] = deque()
        self._is_scheduled = False

    def get_peer(self, name: str) -> "SimulatedPeer":
        return self.peers[name]

    def get_site(self, _: str) -> SimpleNamespace:
        return self.site

    def register_callback(self, method: Method, handler: Callable[..., None]) -> None:
        self.handlers[method] = handler

    def watch_dropped_calls(self, *_: object) -> None:
        pass

    def connect_peer(self, process: "Process", round_trip_s: float) -> None:
        peer = self.peers[process.identity.name] = SimulatedPeer(self, process, round_trip_s)
        self.site.peers.append(peer)

    def call_soon(self, callback: Callable[..., object], *arguments: object) -> Handle:
        self._add_handle(handle := Handle(callback, arguments))
        return handle

    def call_later(self, delay_s: float, callback: Callable[..., object], *arguments: object) -> Handle:
        """As in uvloop, a delay is rounded to whole milliseconds."""
        handle = Handle(callback, arguments)
        self.scheduler.schedule_call(self.scheduler.now + round(delay_s, 3), self._add_handle, handle)
        return handle

    def compute_end_time(self, processor: int, time: float, work_s: float = 0.0) -> float:
        time = self.processors[processor % len(self.processors)].compute_end_time(time, work_s)
        return self.pauses.compute_end_time(time)

    def send_message(
        self, receiver: "Process", delay_s: float, callback: Callable[..., object], *arguments: object
    ) -> None:
        self.work_s += SEND_S
        time = self.processors[-1].compute_end_time(self.scheduler.now + self.work_s) + delay_s
        time = receiver.processors[-1].compute_end_time(time)
        self.scheduler.schedule_call(time, receiver.call_soon, callback, *arguments)

    def _add_handle(self, handle: Handle) -> None:
        if handle.callback is not None and self.is_alive:
            self._ready.append(handle)
            if not self._is_scheduled:
                self._is_scheduled = True
                self.scheduler.schedule_call(self.compute_end_time(0, self.scheduler.now), self._run_handle)

    def _run_handle(self) -> None:
        if not self._ready:
            self._is_scheduled = False
            return
        handle, self.work_s = self._ready.popleft(), 0.0
        if handle.callback is not None:
            self.work_s = CALLBACK_S
            asyncio._set_running_loop(self)
            handle.callback(*handle.arguments)
            self.total_work_s += self.work_s
        end_time = self.compute_end_time(0, self.scheduler.now, self.work_s)
        self.scheduler.schedule_call(end_time, self._run_handle)


class _Flusher(nullcontext):
    def run_writers(self) -> None:
        pass


class SimulatedCall:
    def __init__(self, peer: "SimulatedPeer", call_id: int, timeout_s: float) -> None:
        self.caller, self.on_cancel, self.is_open = peer.owner.identity, None, True
        self.deadline = self._send_time = self._receive_time = peer.owner.scheduler.now
        self._peer, self._call_id, self._timeout_s = peer, call_id, timeout_s

    def dispatch_request(self, method: Method, request: object) -> None:
        server = self._peer.server
        self._receive_time = server.scheduler.now
        self.deadline = self._receive_time + self._timeout_s
        server.counts[method.name] += 1
        if self.is_open:
            self.run_handler(server.handlers[method], self, request)

    def run_handler(self, handler: Callable[..., None], *arguments: object) -> None:
        try:
            handler(*arguments)
        except TenbridgeError as error:
            self.reply(error)

    def reply(self, result: object) -> None:
        peer, self.on_cancel = self._peer, None
        if self.is_open:
            self.is_open = False
            clock = self._send_time + peer.server.scheduler.now - self._receive_time
            peer.server.send_message(
                peer.owner, peer.delay_s, peer.receive_result, self._call_id, clock, result
            )

    def report_progress(self) -> None:
        if self.is_open:
            peer = self._peer
            peer.server.send_message(peer.owner, peer.delay_s, peer.receive_progress, self._call_id)

    def discard(self) -> None:
        self.is_open = False

    def receive_cancellation(self) -> None:
        if self.is_open:
            self.is_open = False
            self.report_cancellation()

    def report_cancellation(self) -> None:
        on_cancel, self.on_cancel = self.on_cancel, None
        if on_cancel is not None:
            on_cancel()


class SimulatedPeer:
    record_round_trip = Peer.record_round_trip

    def __init__(self, owner: Process, server: Process, round_trip_s: float) -> None:
        self.owner, self.server, self.name = owner, server, server.identity.name
        self.round_trip_s, self.delay_s = round_trip_s, round_trip_s / 2
        self.is_connected, self.last_receive_time = True, 0.0
        self.progress_times: dict[int, float] = {}
        self._calls: dict[int, tuple[SimulatedCall, Callable[[object], None]]] = {}
        self._call_ids = itertools.count(1)

    def start_call(
        self, method: Method, body: bytes, timeout_s: float, callback: Callable[[object], None]
    ) -> int:
        call = SimulatedCall(self, call_id := next(self._call_ids), timeout_s)
        self._calls[call_id] = call, callback
        if self.is_connected:
            request = method.decode_request(body)
            self.owner.send_message(self.server, self.delay_s, call.dispatch_request, method, request)
        else:
            self.owner.call_soon(self.fail_calls)
        return call_id

    def notify(self, method: Method, request: object) -> None:
        call = SimulatedCall(self, 0, 0.0)
        self.owner.send_message(self.server, self.delay_s, call.dispatch_request, method, request)

    def forget_call(self, call_id: int) -> None:
        self._calls.pop(call_id, None)

    def cancel_call(self, call_id: int) -> None:
        if entry := self._calls.pop(call_id, None):
            self.owner.send_message(self.server, self.delay_s, entry[0].receive_cancellation)

    def fail_calls(self) -> None:
        self.is_connected = False
        while self._calls:
            self._calls.popitem()[1][1](UnreachableError(f"{self.name} was killed"))

    def receive_result(self, call_id: int, clock: float, result: object) -> None:
        self.last_receive_time = now = self.owner.scheduler.now
        if entry := self._calls.pop(call_id, None):
            self.record_round_trip(now - clock)
            entry[1](result)

    def receive_progress(self, call_id: int) -> None:
        self.last_receive_time = self.progress_times[call_id] = self.owner.scheduler.now
