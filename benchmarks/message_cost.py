"""Prints the event-loop time of one RPC message, with many connections and one message per read.

`serve` answers Poisson arrivals like a node, and `fan-out` calls many peers at once like a gateway. The
measured process reads `--evict-megabytes` per request or batch in place of the application's work, and that
time is subtracted. To measure another build, run this module with that build's interpreter.

With `--tunnel`, every packet passes a process. That needs a network namespace: `unshare --net python -m ...`.
"""

import argparse
import asyncio
import fcntl
import gc
import multiprocessing
import os
import random
import socket
import struct
import subprocess
import tempfile
import time
from collections import Counter
from collections.abc import Callable
from functools import partial
from pathlib import Path

import numpy as np
import uvloop

from tenbridge.cluster.ports import PortReservation
from tenbridge.config import OPERATOR, Consortium, NodeEntry, ProcessConfig, SiteEntry
from tenbridge.protocol.feature_levels import encode_message
from tenbridge.protocol.forwarding import PING_NODE
from tenbridge.protocol.method import Caller, Empty, Method
from tenbridge.protocol.search import BatchHits, QueryBatch, SearchOptions, SiteReply, SiteRequest
from tenbridge.security.certificates import (
    CertificateAuthority,
    encode_certificate,
    encode_private_key,
    generate_private_key,
)
from tenbridge.transport.network import IncomingCall, Network, Peer

SEARCH = Method("search", SiteRequest, SiteReply, Caller.OWN_NODE)
REQUEST = SiteRequest(QueryBatch(1, "0" * 64, bytes(2_048), (10, 10), SearchOptions()), origins=bytes(80))
REPLY = SiteReply(1, BatchHits(bytes(600)))
TIMEOUT_S = 30.0
WARM_UP_S = 0.5
LOCAL_HOST, TUNNEL_HOST = "192.0.2.1", "192.0.2.2"
TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x0001, 0x1000


def open_tunnel() -> int:
    if [name for _, name in socket.if_nameindex() if name.startswith(("eth", "en", "wl"))]:
        raise SystemExit("--tunnel needs an empty network namespace")
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH", b"tunnel", IFF_TUN | IFF_NO_PI))
    for command in (
        f"address add {LOCAL_HOST}/24 dev tunnel",
        "link set tunnel up mtu 60000",
        "link set lo up",
    ):
        subprocess.run(["ip", *command.split()], check=True)
    return descriptor


def reflect_packets(descriptor: int, cores: list[int]) -> None:
    """Swap each packet's IPv4 addresses, which keeps its checksums, so `TUNNEL_HOST` is this host."""
    os.sched_setaffinity(0, cores)
    while packet := os.read(descriptor, 65_536):
        os.write(descriptor, packet[:12] + packet[16:20] + packet[12:16] + packet[20:])


def create_members(directory: Path, host: str, ports: list[int]) -> tuple[list[ProcessConfig], Consortium]:
    authority, configs, nodes = CertificateAuthority.create("site"), [], []
    for port in ports:
        name, key = f"node-{port}", generate_private_key()
        certificate = authority.issue_certificate(
            key.public_key(), role="node", name=name, hosts=["127.0.0.1"]
        )
        config = ProcessConfig(
            name=name,
            consortium_file=directory,
            certificate_file=directory / f"{name}.pem",
            key_file=directory / f"{name}.key",
            data_directory=directory,
        )
        config.certificate_file.write_bytes(encode_certificate(certificate))
        config.key_file.write_bytes(encode_private_key(key))
        configs.append(config)
        nodes.append(NodeEntry(name=name, address=f"{host}:{port}", shards=(0,)))
    site_pem, operator_pem = (
        encode_certificate(each.certificate).decode()
        for each in (authority, CertificateAuthority.create(OPERATOR))
    )
    site = SiteEntry(name="site", ca_certificate=site_pem, shard_count=1, nodes=tuple(nodes))
    return configs, Consortium(
        ca_certificate=operator_pem, signing_public_key="", coordinators=(), sites=(site,)
    )


class Meter:
    """The CPU time of this process without `evict_caches`, and the latencies of its calls."""

    def __init__(self, megabytes: float) -> None:
        self.counts: Counter[str] = Counter()
        self.latencies_s: list[float] = []
        self._memory = b"\2" * int(megabytes * 2**20)

    def evict_caches(self) -> None:
        start_s = time.thread_time()
        self._memory.find(1)
        self.counts["evict_s"] += time.thread_time() - start_s

    def read_counts(self) -> Counter[str]:
        names, values = (
            line.split()
            for line in Path("/proc/net/snmp").read_text().splitlines()
            if line.startswith("Tcp:")
        )
        packets = int(values[names.index("OutSegs")])
        return self.counts + Counter(
            loop_s=time.thread_time(), process_s=time.process_time(), packets=packets
        )

    def start_calls(self, network: Network, peers: list[Peer]) -> None:
        """Record the time until the last reply."""
        start_time, pending_count = time.monotonic(), len(peers)

        def record_reply(reply: object) -> None:
            nonlocal pending_count
            assert reply == REPLY, reply
            if not (pending_count := pending_count - 1):
                self.latencies_s.append(time.monotonic() - start_time)

        self.counts["exchanges"] += len(peers)
        with network.flusher:
            body = encode_message(REQUEST)
            for peer in peers:
                peer.start_call(SEARCH, body, TIMEOUT_S, record_reply)


async def run_arrivals(rate: float, start_calls: Callable[[], None], is_polling: bool) -> None:
    generator, due_time = random.Random(0), time.monotonic()
    while True:
        due_time += generator.expovariate(rate)
        while (delay_s := due_time - time.monotonic()) > 0:
            await asyncio.sleep(0 if is_polling else max(delay_s, 0.001))
        start_calls()


async def run_role(
    arguments: argparse.Namespace, members: tuple[list[ProcessConfig], Consortium], is_measured: bool, barrier
) -> str:
    (configs, consortium), generator = members, random.Random(1)
    loop, meter = asyncio.get_running_loop(), Meter(arguments.evict_megabytes)
    networks = [Network(each, consortium) for each in (configs[:1] if is_measured else configs[1:])]
    addresses = {node.name: node.address for node in consortium.sites[0].nodes}
    is_caller, delayed_calls = is_measured == (arguments.mode == "fan-out"), []

    def answer_call(call: IncomingCall, _: SiteRequest) -> None:
        meter.counts["exchanges"] += 1
        if is_measured:
            meter.evict_caches()
            call.reply(REPLY)
        else:
            delayed_calls.append(call)

    async def release_replies() -> None:
        while True:
            await asyncio.sleep(0)
            if delayed_calls:
                delayed_calls.pop(0).reply(REPLY)
                due_time = time.monotonic() + generator.expovariate(1e6 / arguments.reply_gap_us)
                while time.monotonic() < due_time:
                    await asyncio.sleep(0)

    def start_batch() -> None:
        meter.evict_caches()
        meter.start_calls(*routes[0])

    for network in networks:
        network.register_callback(SEARCH, answer_call)
        await network.listen(addresses[network.identity.name].replace(TUNNEL_HOST, LOCAL_HOST))
    await asyncio.to_thread(barrier.wait, TIMEOUT_S)
    names = [each.name for each in (configs[1:] if is_measured else configs[:1]) if is_caller]
    routes = [(network, [network.get_peer(name) for name in names]) for network in networks]
    await asyncio.gather(*(peer.call(PING_NODE, Empty(), TIMEOUT_S) for _, peers in routes for peer in peers))
    await asyncio.to_thread(barrier.wait, TIMEOUT_S)
    gc.disable()
    if is_caller and is_measured:
        task = loop.create_task(run_arrivals(arguments.rate, start_batch, False))
    elif is_caller:
        task = loop.create_task(
            run_arrivals(arguments.rate, lambda: meter.start_calls(*generator.choice(routes)), True)
        )
    else:
        task = loop.create_task(asyncio.sleep(0) if is_measured else release_replies())
    await asyncio.sleep(WARM_UP_S)
    start_counts, meter.latencies_s = meter.read_counts(), []
    await asyncio.sleep(arguments.duration)
    counts, figures = meter.read_counts() - start_counts, []
    if is_measured:
        for name in ("loop", "process"):
            figures.append(
                f"{name}_us={1e6 * (counts[f'{name}_s'] - counts['evict_s']) / counts['exchanges']:.1f}"
            )
        if arguments.tunnel:
            figures.append(f"packets={counts['packets'] / counts['exchanges']:.2f}")
    if is_caller:
        task.cancel()
        figures.append(
            "p50_ms={:.3f} p99_ms={:.3f}".format(*1e3 * np.percentile(meter.latencies_s, [50, 99]))
        )
    await asyncio.sleep(WARM_UP_S)
    return " ".join(figures)


def run_process(cores: list[int], results, *arguments) -> None:
    os.sched_setaffinity(0, cores)
    results.put(uvloop.run(run_role(*arguments)))


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.message_cost", description=__doc__)
    parser.add_argument("mode", choices=["serve", "fan-out"])
    parser.add_argument("--connections", type=int, default=64)
    parser.add_argument("--rate", type=float, help="per second; default: 1,000 requests or 12 batches")
    parser.add_argument("--reply-gap-us", type=float, default=100, help="mean, between a fan-out's replies")
    parser.add_argument("--evict-megabytes", type=float, default=2)
    parser.add_argument("--duration", type=float, default=3, help="seconds")
    parser.add_argument("--tunnel", action="store_true")
    arguments = parser.parse_args()
    arguments.rate = arguments.rate or (1_000 if arguments.mode == "serve" else 12)
    context, cores = multiprocessing.get_context("fork"), sorted(os.sched_getaffinity(0))
    if arguments.tunnel:
        context.Process(target=reflect_packets, args=(open_tunnel(), cores[:-1]), daemon=True).start()
    host = TUNNEL_HOST if arguments.tunnel else "127.0.0.1"
    with tempfile.TemporaryDirectory() as directory, PortReservation() as reservation:
        members = create_members(Path(directory), host, reservation.allocate_ports(arguments.connections + 1))
        barrier, results = context.Barrier(2), context.Queue()
        for is_measured, own_cores in ((True, cores[:-1] or cores), (False, cores[-1:])):
            run = partial(run_process, own_cores, results, arguments, members, is_measured, barrier)
            context.Process(target=run, daemon=True).start()
        figures = [results.get(timeout=2 * TIMEOUT_S + arguments.duration) for _ in range(2)]
    print(f"{arguments.mode} per exchange:", *sorted(figures))


if __name__ == "__main__":
    main()
