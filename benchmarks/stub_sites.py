"""Sites whose nodes speak the real protocol over mutual TLS, and answer after a delay without a scan."""

import asyncio
import gc
import heapq
import itertools
import random
import struct
import time
import zlib
from collections.abc import Callable
from functools import cache, partial
from multiprocessing.synchronize import Barrier
from pathlib import Path

import msgspec
import uvloop
from cryptography.hazmat.primitives.serialization import load_pem_private_key

from benchmarks.stub_delays import REPLICA_COUNT, SiteDelays, SiteModel
from tenbridge.cluster.layout import Topology, create_layout
from tenbridge.cluster.ports import PortReservation
from tenbridge.cluster.state import ClusterState, SiteAccess
from tenbridge.config import Consortium, NodeConfig, Settings, load_config, split_address
from tenbridge.encoder.loading import create_initial_model, load_encoder
from tenbridge.errors import InvalidRequestError
from tenbridge.protocol import policy, search, status
from tenbridge.protocol.documents import Document
from tenbridge.protocol.versions import ModelReference, RolloutRecord, Signed
from tenbridge.rollout.signing import sign_message
from tenbridge.security.tls import TrustStore
from tenbridge.security.tls_session import TlsSession
from tenbridge.storage.models import ModelStore
from tenbridge.storage.record_file import RECORD_FILE
from tenbridge.transport import frames
from tenbridge.transport.frames import ERROR, HEADER, REPLY, REQUEST, FrameParser, encode_error

# By zone, in a ring of seven.
ROUND_TRIPS_S = (0.005, 0.005, 0.018, 0.030, 0.030, 0.018, 0.005)
# A query's vector selects one of this many rankings at each site.
RANKING_COUNT = 8

_COUNT = struct.Struct("<I")
# The scores, row, shard, mask of terms and id length of `_native/hit_block.h`.
_HIT = struct.Struct("<ffIHHH")
_encode = msgspec.msgpack.Encoder().encode
_DOCUMENT = _encode(Document("id", "word " * 100))
_CONSTANT_REPLIES = {
    search.PING_SEARCH.code: _encode(search.PingReply()),
    search.GET_SEARCH_COUNTERS.code: _encode(search.SearchCounters()),
    status.SEND_GATEWAY_HEARTBEAT.code: _encode(status.HeartbeatReply(None)),
    policy.READ_POLICY.code: _encode(policy.SitePolicy()),
}


def get_config_file(directory: Path, process_name: str) -> Path:
    site = process_name.rsplit("-", 2)[0]
    return directory / "organisations" / site / "kits" / process_name / "config.toml"


def list_gateways(gateway_count: int) -> list[str]:
    return [f"site-00-gateway-{index}" for index in range(gateway_count)]


def provision_sites(directory: Path, site_count: int, gateway_count: int) -> tuple[SiteAccess, Path]:
    """Give the first site's gateways a record and its model. Return that site, and the model's file."""
    topology = Topology(sites=site_count, gateways_per_site=(gateway_count, 1))
    state, model_file = provision_processes(directory, topology, list_gateways(gateway_count))
    return state.sites[0], model_file


def provision_processes(directory: Path, topology: Topology, names: list[str]) -> tuple[ClusterState, Path]:
    """Give the processes in `names` a model, and their gateways its record, as a coordinator would."""
    with PortReservation() as reservation:
        state = create_layout(directory, topology, reservation).provision_cluster(Settings())
    for name in names:
        store = ModelStore(directory / "data" / name / "models")
        sha256 = store.add(create_initial_model(Settings()))
    signed = create_record(directory, state, store.get_path(sha256))
    for name in [name for name in names if "-gateway-" in name]:
        (directory / "data" / name / RECORD_FILE).write_bytes(_encode(signed))
    return state, store.get_path(sha256)


def create_record(directory: Path, state: ClusterState, model_file: Path, is_first: bool = False) -> Signed:
    """An empty site must adopt the first record, which lists no site as initialized."""
    record = RolloutRecord(
        sequence=1 if is_first else 2,
        active=ModelReference(1, model_file.stem, load_encoder(model_file).dimension),
        building=None,
        members=tuple(sorted(site.name for site in state.sites)),
        required=len(state.sites) * 9 // 10,
        retirement_complete=True,
        majority_confirms=True,
        **({"initialized_sites": ()} if is_first else {}),
    )
    key_file = directory / "organisations/consortium/private/signing-key.pem"
    return sign_message(load_pem_private_key(key_file.read_bytes(), None), record)


def select_ranking(vector: bytes) -> int:
    return zlib.crc32(vector) % RANKING_COUNT


@cache
def list_scores(site: str, ranking: int, limit: int) -> list[float]:
    """The scores are exact in float32. The id of a hit is its rank."""
    generator = random.Random(f"{site}/{ranking}/{limit}")
    return sorted((value / 2**24 for value in generator.sample(range(2**24), limit)), reverse=True)


def format_document_id(rank: int) -> str:
    return f"doc-{rank:08}"


@cache
def _encode_hits(site: str, ranking: int, limit: int) -> bytes:
    ids = [format_document_id(rank).encode() for rank in range(limit)]
    scores = enumerate(list_scores(site, ranking, limit))
    hits = [_HIT.pack(score, score, rank, 0, 1, len(ids[rank])) + ids[rank] for rank, score in scores]
    return _COUNT.pack(limit) + b"".join(hits)


def _create_reply(site: str, batch: search.QueryBatch) -> search.SiteReply:
    if not (query_count := len(batch.limits)):
        return search.SiteReply(batch.version)
    size = len(batch.vectors) // query_count
    block = _COUNT.pack(query_count) + b"".join(
        [
            _encode_hits(site, select_ranking(batch.vectors[index * size : (index + 1) * size]), limit)
            for index, limit in enumerate(batch.limits)
        ]
    )
    if not batch.identifiers:
        return search.SiteReply(batch.version, search.BatchHits(block))
    empty_block = _COUNT.pack(query_count) + _COUNT.pack(0) * query_count
    return search.SiteReply(batch.version, search.BatchHits(block, None, empty_block, (0,) * query_count))


class ReplyQueue:
    """Polls the clock while a reply waits, because the event loop's timers have a resolution of 1 ms."""

    def __init__(self) -> None:
        self._heap: list[tuple[float, int, StubConnection, bytes]] = []
        self._sequence = itertools.count()

    def add_frame(self, connection: "StubConnection", frame: bytes, due_time: float) -> None:
        if not self._heap:
            asyncio.get_running_loop().call_soon(self._send_due_frames)
        heapq.heappush(self._heap, (due_time, next(self._sequence), connection, frame))

    def _send_due_frames(self) -> None:
        while self._heap and self._heap[0][0] <= time.monotonic():
            _, _, connection, frame = heapq.heappop(self._heap)
            connection.write_frame(frame)
        if self._heap:
            asyncio.get_running_loop().call_soon(self._send_due_frames)


class StubSite:
    def __init__(self, name: str, round_trip_s: float, model: SiteModel, replies: ReplyQueue) -> None:
        self.name, self.round_trip_s, self.replies = name, round_trip_s, replies
        self.delays = SiteDelays(model)
        # By tie id, the first to arrive of a partner's reply time and its backup's callback.
        self._tie_halves: dict[int, float | Callable[[float], None]] = {}

    def join_tie(self, tie_id: int, half: float | Callable[[float], None]) -> None:
        if (other := self._tie_halves.pop(tie_id, None)) is None:
            self._tie_halves[tie_id] = half
        elif callable(half):
            half(other)
        else:
            other(half)


class StubConnection(asyncio.Protocol):
    def __init__(self, context, site: StubSite, node: int) -> None:
        self._context, self._site, self._node = context, site, node
        self._parser = FrameParser(self._handle_frame)
        self._is_open = False

    def connection_made(self, transport: asyncio.Transport) -> None:
        self._transport = transport
        self._tls = TlsSession(self._context, transport.write, server_side=True)

    def data_received(self, data: bytes) -> None:
        self._tls.store_bytes(data)
        self._is_open = self._is_open or self._tls.continue_handshake()
        if self._is_open:
            self._parser.feed_bytes(self._tls.decrypt_bytes())

    def write_frame(self, frame: bytes) -> None:
        if not self._transport.is_closing():
            self._transport.write(self._tls.encrypt_bytes(frame))

    def _handle_frame(self, kind: int, code: int, call_id: int, _: float, clock: float, body: bytes) -> None:
        if kind != REQUEST:
            return
        site, now = self._site, time.monotonic()

        def send_reply(reply: bytes, reply_time: float, reply_kind: int = REPLY) -> None:
            header = HEADER.pack(len(reply), reply_kind, 0, call_id, 0, clock + reply_time - now)
            site.replies.add_frame(self, header + reply, reply_time + site.round_trip_s)

        def run_backup(partner_reply_time: float) -> None:
            if reply_time := site.delays.compute_backup_reply_time(self._node, now, partner_reply_time):
                send_reply(_encode(_create_reply(site.name, request.batch)), reply_time)

        resume_time = site.delays.compute_resume_time(self._node, now)
        if code == search.SEARCH_SITE.code:
            request = search.SEARCH_SITE.decode_request(body)
            if request.tie is not None and request.tie.is_backup:
                site.join_tie(request.tie.id, run_backup)
                return
            reply_time = site.delays.compute_reply_time(self._node, now)
            send_reply(_encode(_create_reply(site.name, request.batch)), reply_time)
            if request.tie not in (None, search.HEDGE_TIE):
                site.join_tie(request.tie.id, reply_time)
        elif code == search.READ_ROWS.code:
            documents = [_DOCUMENT] * len(search.READ_ROWS.decode_request(body))
            send_reply(_encode(documents), resume_time + site.delays.model.document_read_s)
        elif code in _CONSTANT_REPLIES:
            send_reply(_CONSTANT_REPLIES[code], resume_time)
        else:
            send_reply(
                encode_error(InvalidRequestError(f"a stub lacks method_code={code}")), resume_time, ERROR
            )


async def _serve_sites(directory: Path, site_indexes: range, model: SiteModel, barrier: Barrier) -> None:
    consortium_file = load_config(get_config_file(directory, "site-00-node-0"), NodeConfig).consortium_file
    trust_store, replies = TrustStore(load_config(consortium_file, Consortium)), ReplyQueue()
    for index in site_indexes:
        round_trip_s = ROUND_TRIPS_S[index % len(ROUND_TRIPS_S)] if index else 0.0
        site = StubSite(f"site-{index:02}", round_trip_s, model, replies)
        for node in range(REPLICA_COUNT):
            config = load_config(get_config_file(directory, f"{site.name}-node-{node}"), NodeConfig)
            context = trust_store.create_context(config, server_side=True)
            # Commit c6df0b5 has a single protocol name.
            context.set_alpn_protocols(list(getattr(frames, "WIRE_VERSIONS", None) or [frames.WIRE_PROTOCOL]))
            await asyncio.get_running_loop().create_server(
                partial(StubConnection, context, site, node), *split_address(config.listen_address)
            )
    gc.disable()
    barrier.wait()
    await asyncio.Future()


def serve_sites(directory: Path, site_indexes: range, model: SiteModel, barrier: Barrier) -> None:
    """Pass `barrier` once the nodes listen, and never return."""
    random.seed(site_indexes.start)
    uvloop.run(_serve_sites(directory, site_indexes, model, barrier))
