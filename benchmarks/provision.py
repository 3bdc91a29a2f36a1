"""Lays a profile out on a list of hosts, and provisions it with the `tenbridge provision` commands."""

import argparse
import itertools
import subprocess
import sys
import tomllib
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import msgspec

from benchmarks.arguments import (
    add_dataset_arguments,
    add_executable_argument,
    add_jobs_argument,
    create_dataset,
    parse_count,
    parse_positive,
    parse_setting,
)
from benchmarks.cluster import BenchmarkError, Cluster, Coordinator, Site
from benchmarks.corpus import compute_zipf_weights
from benchmarks.profiles import PROFILES, Dataset

Description = dict[str, Any]

_COORDINATOR_COUNT = 3
_OPERATOR = "operator"
# Each of these counts divides the 24 replicas of a site evenly.
_NODE_COUNTS = (3, 6, 12, 24)
_REPLICA_COUNT = 3
_NODE_PORT, _COORDINATOR_PORT, _HTTPS_PORT, _ETCD_PORT, _ETCD_PEER_PORT = 7100, 7200, 8443, 2379, 2380


def count_nodes(document_count: int, max_node_documents: int) -> int:
    for node_count in _NODE_COUNTS:
        if document_count * _REPLICA_COUNT <= node_count * max_node_documents:
            return node_count
    raise BenchmarkError(f"document_count={document_count} exceeds max_node_documents={max_node_documents}")


def describe_organisations(
    dataset: Dataset,
    hosts: Sequence[str],
    max_node_documents: int,
    max_gateway_share: float,
    coordinator_count: int = _COORDINATOR_COUNT,
    nodes_per_site: int | None = None,
) -> dict[str, Description]:
    """Give each node a host, largest site first, then the operator, and then the busiest gateways.

    A gateway with up to `max_gateway_share` of the queries runs on its site's last node's host. A single
    coordinator has no etcd.
    """
    node_counts = [nodes_per_site or count_nodes(size, max_node_documents) for size in dataset.site_sizes]
    origin_shares = compute_zipf_weights(dataset.site_count)
    gateway_start = sum(node_counts) + coordinator_count
    if len(hosts) < (required_count := gateway_start + sum(origin_shares > max_gateway_share)):
        raise BenchmarkError(f"the layout needs {required_count} hosts, got {len(hosts)}")
    free_hosts, free_gateway_hosts = iter(hosts), iter(hosts[gateway_start:])
    descriptions: dict[str, Description] = {}
    for number, origin_share in enumerate(origin_shares):
        name = f"site-{number:02d}"
        site_hosts = list(itertools.islice(free_hosts, node_counts[number]))
        gateway_hosts = [next(free_gateway_hosts) if origin_share > max_gateway_share else site_hosts[-1]]
        descriptions[name] = {
            "name": name,
            "nodes": _describe_processes(f"{name}-node", site_hosts, address=_NODE_PORT),
            "gateways": _describe_processes(f"{name}-gateway", gateway_hosts, address=_HTTPS_PORT),
        }
    operator_hosts = list(itertools.islice(free_hosts, coordinator_count))
    etcd_hosts = operator_hosts if coordinator_count > 1 else []
    descriptions[_OPERATOR] = {
        "coordinators": _describe_processes(
            "coordinator", operator_hosts, address=_COORDINATOR_PORT, https_address=_HTTPS_PORT
        ),
        "etcd": _describe_processes("etcd", etcd_hosts, address=_ETCD_PORT, peer_address=_ETCD_PEER_PORT),
    }
    return descriptions


def list_assignments(descriptions: dict[str, Description]) -> Iterator[str]:
    """Rows of host, kit, site number and part. The last two are the arguments of `benchmarks.remote`."""
    for number, description in enumerate(descriptions.values()):
        for key in ("nodes", "gateways", "etcd", "coordinators"):
            processes = description.get(key, [])
            for index, process in enumerate(processes):
                work = f"{number}\t{index + 1}/{len(processes)}" if key == "nodes" else "-\t-"
                yield f"{urlsplit('//' + process['address']).hostname}\t{process['name']}\t{work}\n"


def _describe_processes(prefix: str, hosts: Sequence[str], **ports: int) -> list[Description]:
    return [
        {"name": f"{prefix}-{index}", "listen_host": "0.0.0.0"}
        | {key: f"{host}:{port}" for key, port in ports.items()}
        for index, host in enumerate(hosts)
    ]


def _provision_organisations(descriptions: dict[str, Description], arguments: argparse.Namespace) -> None:
    def run_command(name: str, *words: str) -> None:
        command = [arguments.tenbridge, "provision", *words, "--directory", name]
        result = subprocess.run(command, cwd=arguments.directory, capture_output=True, text=True)
        if result.returncode != 0:
            raise BenchmarkError(f"{' '.join(command)} exited with {result.returncode}:\n{result.stderr}")

    paths = {key: value for key in ("kit_directory", "data_directory") if (value := getattr(arguments, key))}
    for name, description in descriptions.items():
        (arguments.directory / f"{name}.toml").write_bytes(msgspec.toml.encode(paths | description))
    sites = [name for name in descriptions if name != _OPERATOR]
    settings = [f"--set={key}={value}" for key, value in arguments.set]
    with ThreadPoolExecutor(arguments.jobs) as pool:
        list(pool.map(lambda name: run_command(name, "site", f"{name}.toml"), sites))
        run_command(_OPERATOR, "operator", f"{_OPERATOR}.toml")
        run_command(_OPERATOR, "assemble", *(f"{name}/entry.toml" for name in sites), *settings)
        list(pool.map(lambda name: run_command(name, "install", f"{_OPERATOR}/consortium.toml"), sites))


def _write_cluster_file(descriptions: dict[str, Description], directory: Path) -> None:
    def read_tokens(name: str) -> dict[str, str]:
        return tomllib.loads((directory / name / "private" / "tokens.toml").read_text())["secrets"]

    ca_file = directory.absolute() / "ca.pem"
    ca_file.write_text("".join((directory / name / "ca.pem").read_text() for name in descriptions))
    urls = [f"https://{each['https_address']}" for each in descriptions[_OPERATOR]["coordinators"]]
    sites = [
        Site(name, [f"https://{each['address']}" for each in description["gateways"]], read_tokens(name))
        for name, description in descriptions.items()
        if name != _OPERATOR
    ]
    cluster = Cluster(str(ca_file), Coordinator(urls, read_tokens(_OPERATOR)["admin"]), sites)
    path = directory / "cluster.json"
    path.touch(0o600)
    path.write_bytes(msgspec.json.encode(cluster))


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.provision", description=__doc__)
    add_dataset_arguments(parser)
    add_jobs_argument(parser)
    add_executable_argument(parser)
    parser.add_argument("--hosts", type=Path, required=True, help="file with one host name per line")
    parser.add_argument("--directory", type=Path, required=True, help="gets kits, cluster.json and hosts.tsv")
    parser.add_argument("--max-node-documents", type=parse_count, default=15_000_000)
    parser.add_argument("--nodes-per-site", type=parse_count, help="instead of --max-node-documents")
    parser.add_argument("--max-gateway-share", type=parse_positive, default=0.03, help="of all queries")
    parser.add_argument("--coordinators", type=int, choices=(1, 3), default=_COORDINATOR_COUNT)
    parser.add_argument("--kit-directory", help="on the hosts")
    parser.add_argument("--data-directory", help="on the hosts")
    parser.add_argument("--set", type=parse_setting, action="append", default=[], metavar="KEY=VALUE")
    arguments = parser.parse_args()
    dataset = create_dataset(arguments, PROFILES[arguments.profile].dataset)
    try:
        hosts = arguments.hosts.read_text().split()
        descriptions = describe_organisations(
            dataset,
            hosts,
            arguments.max_node_documents,
            arguments.max_gateway_share,
            arguments.coordinators,
            arguments.nodes_per_site,
        )
        arguments.directory.mkdir(parents=True, exist_ok=True)
        _provision_organisations(descriptions, arguments)
    except (BenchmarkError, OSError) as error:
        sys.exit(f"error: {error}")
    _write_cluster_file(descriptions, arguments.directory)
    (arguments.directory / "hosts.tsv").write_text("".join(list_assignments(descriptions)))


if __name__ == "__main__":
    main()
