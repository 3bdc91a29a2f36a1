"""Measures the shard log alone: real processes, disks and mutual TLS, and a state machine that does nothing.

Every site has 3 nodes and 8 shards. Prints one JSON line per phase.
Usage: python -m benchmarks.shard_log --sites 1 --seconds 20
"""

import argparse
import asyncio
import json
import multiprocessing
import os
import random
import signal
import tempfile
import time
from collections.abc import Iterable, Sequence
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

import numpy as np
import uvloop

from tenbridge.clock import read_clock
from tenbridge.cluster.ports import PortReservation
from tenbridge.config import OPERATOR, Consortium, NodeEntry, ProcessConfig, SiteEntry
from tenbridge.errors import UnavailableError
from tenbridge.protocol.site import REPLICATE
from tenbridge.replication.host import ReplicationHost
from tenbridge.security.certificates import (
    CertificateAuthority,
    encode_certificate,
    encode_private_key,
    generate_private_key,
)
from tenbridge.transport.network import Network

SHARDS = tuple(range(8))
LEASE_DURATION_S = 2.5
PAUSE_S = 0.2
Report = dict[str, Any]


class NullStateMachine:
    applied_index = applied_term = 0
    configuration = None

    def apply_entry(self, index: int, term: int, payload: bytes) -> None:
        self.applied_index, self.applied_term = index, term

    def flush(self) -> None:
        """There is no state to flush."""


class BenchmarkNode:
    def __init__(self, config: ProcessConfig, consortium: Consortium, site: SiteEntry) -> None:
        self.network = network = Network(config, consortium)
        members = [node.name for node in site.nodes]
        groups: dict[int, Any] = {shard: (members, NullStateMachine()) for shard in SHARDS}
        self.host = host = ReplicationHost(
            config.name,
            config.data_directory,
            groups,
            lambda peer, payload: network.get_peer(peer).notify(REPLICATE, (0, payload)),
            LEASE_DURATION_S,
        )
        network.register_callback(REPLICATE, lambda call, message: host.receive(call.caller.name, message[1]))
        for name in set(members) - {config.name}:
            network.get_peer(name).on_disconnect = host.report_disconnect
            network.get_peer(name).connect()

    def has_all_leases(self) -> bool:
        return all(replica.has_lease(read_clock()) for replica in self.host.replicas.values())

    async def wait_for_leases(self) -> Report:
        while not self.has_all_leases() or not all(replica.leader for replica in self.host.replicas.values()):
            await asyncio.sleep(0.005)
        return {"leader_count": sum(replica.is_leader for replica in self.host.replicas.values())}

    async def run_phase(
        self, seconds: float, payload_bytes: int, writer_count: int, interval_s: float, barrier: bool
    ) -> Report:
        """Run `writer_count` writers for each shard that this node leads, and count lease lapses."""
        end_time = read_clock() + seconds
        payload = bytes(1) + os.urandom(payload_bytes - 1)
        writes: list[tuple[int, float, float]] = []
        lapse_count = 0

        async def write_entries(shard: int) -> None:
            nonlocal lapse_count
            replica = self.host.replicas[shard]
            while (start_time := read_clock()) < end_time:
                lapse_count += not replica.has_lease(start_time)
                try:
                    await replica.propose(payload, barrier=barrier)
                    writes.append((shard, start_time, read_clock()))
                    await asyncio.sleep(interval_s)
                except UnavailableError:
                    await asyncio.sleep(0.02)

        old_terms, old_cpu_s = self._sum_terms(), time.process_time()
        writers = [write_entries(shard) for shard in SHARDS for _ in range(writer_count)]
        await asyncio.gather(asyncio.sleep(seconds), *writers)
        cpu_s = time.process_time() - old_cpu_s
        await self.wait_for_leases()  # A follower may have fallen behind at full throughput.
        return {
            "cpu_s": cpu_s,
            "writes": writes,
            "lapses": lapse_count,
            "terms": self._sum_terms() - old_terms,
        }

    def _sum_terms(self) -> int:
        return sum(replica.get_status().term for replica in self.host.replicas.values())


def run_node(
    config: ProcessConfig, consortium: Consortium, site: SiteEntry, address: str, pipe: Connection
) -> None:
    async def serve() -> None:
        pipe.send({})
        pipe.recv()
        node = BenchmarkNode(config, consortium, site)
        await node.network.listen(address)
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(node.host.run())
            pipe.send(await node.wait_for_leases())
            while True:
                pipe.send(await node.run_phase(*await asyncio.to_thread(pipe.recv)))

    uvloop.run(serve())


def provision_site(name: str, ports: Iterable[int], directory: Path) -> tuple[SiteEntry, list[ProcessConfig]]:
    authority = CertificateAuthority.create(name)
    nodes, configs = [], []
    for index, port in enumerate(ports):
        nodes.append(NodeEntry(name=f"{name}-node-{index}", address=f"127.0.0.1:{port}", shards=SHARDS))
        path = directory / nodes[-1].name
        config = ProcessConfig(
            name=path.name,
            consortium_file=directory,
            certificate_file=path.with_suffix(".pem"),
            key_file=path.with_suffix(".key"),
            data_directory=path,
        )
        key = generate_private_key()
        certificate = authority.issue_certificate(
            key.public_key(), role="node", name=path.name, hosts=["127.0.0.1"]
        )
        config.certificate_file.write_bytes(encode_certificate(certificate))
        config.key_file.write_bytes(encode_private_key(key))
        configs.append(config)
    pem = encode_certificate(authority.certificate).decode()
    return SiteEntry(name=name, ca_certificate=pem, shard_count=len(SHARDS), nodes=tuple(nodes)), configs


def print_phase(
    name: str, pipes: Sequence[Connection], seconds: float, kill_time: float | None = None
) -> None:
    reports = [pipe.recv() for pipe in pipes]
    writes = [(shard, start, end) for report in reports for shard, start, end in report["writes"]]
    summary = {
        "phase": name,
        "core_percent_per_node": round(
            100 * sum(report["cpu_s"] for report in reports) / len(pipes) / seconds, 3
        ),
        "lease_lapses": sum(report["lapses"] for report in reports),
        "new_terms": max(report["terms"] for report in reports),
    }
    if writes:
        latencies_ms = np.percentile([1000 * (end - start) for _, start, end in writes], [50, 99])
        summary |= {
            "writes_per_s": round(len(writes) / seconds),
            "p50_p99_ms": latencies_ms.round(2).tolist(),
        }
    if kill_time is not None:
        resume_times = [
            min(end for written_shard, start, end in writes if written_shard == shard and start > kill_time)
            for shard in SHARDS
        ]
        summary["resumed_after_s"] = round(max(resume_times) - kill_time, 2)
    print(json.dumps(summary), flush=True)


def run_phases(pids: Sequence[int], pipes: Sequence[Connection], seconds: float) -> None:
    def broadcast(message: object) -> None:
        for pipe in pipes:
            pipe.send(message)

    for pipe in pipes:
        pipe.recv()
    start_time = read_clock()
    broadcast(None)
    leader_counts = [pipe.recv()["leader_count"] for pipe in pipes]
    print(
        json.dumps(
            {"phase": "start", "seconds": round(read_clock() - start_time, 2), "leaders": leader_counts}
        )
    )
    for name, arguments in {
        "idle": (0, 0, 0, False),
        "single_writes": (500, 1, 0.1, False),
        "single_barriers": (500, 1, 0.1, True),
        "small_entries": (500, 32, 0, False),
        "megabyte_entries": (1 << 20, 2, 0, False),
    }.items():
        broadcast((seconds, *arguments))
        print_phase(name, pipes, seconds)

    broadcast((seconds, 500, 1, 0.02, False))
    end_time = read_clock() + seconds
    while read_clock() < end_time:
        pid = random.choice(pids)
        os.kill(pid, signal.SIGSTOP)
        time.sleep(PAUSE_S)
        os.kill(pid, signal.SIGCONT)
    print_phase("pauses", pipes, seconds)

    broadcast((seconds, 500, 1, 0.02, True))
    time.sleep(1)
    os.kill(pids[0], signal.SIGKILL)
    print_phase("barriers_after_kill", pipes[1:3], seconds, kill_time=read_clock())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sites", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=20, help="duration of each phase, at least 5")
    arguments = parser.parse_args()
    context = multiprocessing.get_context("spawn")
    with tempfile.TemporaryDirectory() as directory, PortReservation() as reservation:
        sites = [
            provision_site(f"site-{index}", reservation.allocate_ports(3), Path(directory))
            for index in range(arguments.sites)
        ]
        consortium = Consortium(
            ca_certificate=encode_certificate(CertificateAuthority.create(OPERATOR).certificate).decode(),
            signing_public_key="",
            coordinators=(),
            sites=tuple(site for site, _ in sites),
        )
        processes, pipes = [], []
        try:
            for site, configs in sites:
                for node, config in zip(site.nodes, configs, strict=True):
                    pipe, child_pipe = context.Pipe()
                    process = context.Process(
                        target=run_node, args=(config, consortium, site, node.address, child_pipe)
                    )
                    process.start()
                    child_pipe.close()
                    processes.append(process)
                    pipes.append(pipe)
            run_phases([process.pid for process in processes if process.pid], pipes, arguments.seconds)
        finally:
            for process in processes:
                process.kill()
                process.join()


if __name__ == "__main__":
    main()
