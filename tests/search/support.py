"""An in-memory transport, so that tests script each node's replies."""

import asyncio
import itertools

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

from tenbridge.clock import read_clock
from tenbridge.config import Consortium, NodeEntry, Settings, SiteEntry
from tenbridge.protocol.method import Empty, Identity
from tenbridge.protocol.search import PING_SEARCH
from tenbridge.protocol.versions import AWAIT_RETIREMENT, ModelReference, RolloutRecord
from tenbridge.transport.flushing import Flusher
from tenbridge.transport.site_client import SiteClient

KEY = Ed25519PrivateKey.generate()
PUBLIC_KEY = KEY.public_key().public_bytes(Encoding.PEM, PublicFormat.SubjectPublicKeyInfo).decode()


def create_record(version, site_count=4, required=3):
    return RolloutRecord(
        sequence=version,
        active=ModelReference(version, f"digest-{version}", 16),
        building=None,
        members=tuple(f"site-{index:02}" for index in range(site_count)),
        required=required,
        retirement_complete=version == 1,
        majority_confirms=True,
    )


def run_steps(steps):
    """Return the result of a scan's generator."""
    while True:
        try:
            next(steps)
        except StopIteration as stop:
            return stop.value


class FakePeer:
    """`handler(request)` returns a reply, an error, or None to stay silent."""

    def __init__(self, name, handler):
        self.name, self.handler = name, handler
        self.is_connected, self.last_receive_time, self.round_trip_s = True, 0.0, 0.0
        self.requests, self.notifications, self.open_calls = [], [], {}
        self.latency_s, self.progress_times = 0.0, {}
        self.has_retired = lambda: False
        self.retirement_call_ids = []
        self._call_ids = itertools.count()

    def start_call(self, method, body, timeout_s, callback):
        call_id = next(self._call_ids)
        if method is AWAIT_RETIREMENT:
            self.open_calls[call_id] = callback
            self.retirement_call_ids.append(call_id)
            if self.has_retired():
                asyncio.get_running_loop().call_soon(self.report_retirement)
        elif method is not PING_SEARCH:
            self.requests.append(method.decode_request(body))
            self.open_calls[call_id] = callback
            if (result := self.handler(self.requests[-1])) is not None:
                asyncio.get_running_loop().call_later(self.latency_s, self._deliver_result, call_id, result)
        return call_id

    def report_retirement(self):
        for call_id in self.retirement_call_ids:
            self._deliver_result(call_id, Empty())

    def cancel_call(self, call_id):
        self.open_calls.pop(call_id, None)

    forget_call = cancel_call

    def notify(self, method, request):
        self.notifications.append(request)

    def connect(self):
        self.is_connected = True

    def _deliver_result(self, call_id, result):
        self.last_receive_time = read_clock()
        if callback := self.open_calls.pop(call_id, None):
            callback(result)


class FakeNetwork:
    """Every site has three nodes that host both of its shards. `create_handler(site)` scripts them."""

    def __init__(self, identity, site_count, create_handler):
        self.identity = identity
        self.handlers = {}
        self.flusher = Flusher()
        names = [f"site-{index:02}" for index in range(site_count)]
        self.sites = {
            site: [FakePeer(f"{site}-node-{index}", create_handler(site)) for index in range(3)]
            for site in names
        }
        entries = tuple(
            SiteEntry(
                name=site,
                ca_certificate="",
                shard_count=2,
                nodes=tuple(NodeEntry(name=peer.name, address="", shards=(0, 1)) for peer in peers),
            )
            for site, peers in self.sites.items()
        )
        self.consortium = Consortium(
            ca_certificate="",
            signing_public_key="",
            coordinators=(),
            sites=entries,
            settings=Settings(min_coverage=0.75),
        )

    def get_site(self, name):
        return SiteClient(self.consortium.get_site(name), self.sites[name])

    def get_peer(self, name):
        return next(peer for peers in self.sites.values() for peer in peers if peer.name == name)

    def register(self, method, handler):
        self.handlers[method] = handler

    register_callback = register

    def watch_dropped_calls(self, method, callback):
        """This network drops no call."""

    def start_incoming_call(self, method, request, caller_site, timeout_s=30):
        """Return the call; its `future` gets the reply."""
        future = asyncio.get_running_loop().create_future()
        call = FakeCall(Identity(caller_site, "gateway", "gateway"), read_clock() + timeout_s, future)
        call.reply = lambda reply: future.set_result(method.decode_reply(msgspec.msgpack.encode(reply)))
        self.handlers[method](call, method.decode_request(msgspec.msgpack.encode(request)))
        return call


class FakeCall:
    def __init__(self, caller, deadline, future):
        self.caller, self.deadline, self.future = caller, deadline, future
        self.reply, self.fail = future.set_result, future.set_exception
        self.on_cancel = None

    @property
    def is_open(self):
        return not self.future.done()

    def report_progress(self):
        pass

    def discard(self):
        self.future.cancel()

    def run_handler(self, handler, *arguments):
        handler(*arguments)

    def cancel(self):
        self.discard()
        self.report_cancellation()

    def report_cancellation(self):
        if self.on_cancel is not None:
            self.on_cancel()
