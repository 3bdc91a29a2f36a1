"""Lays a profile out on a list of hosts, and provisions it with the `tenbridge provision` commands."""

import argparse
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
    select_given,
)
from benchmarks.cluster import BenchmarkError, Cluster, Coordinator, Site
from benchmarks.layout import Layout, Sizing, create_layout, format_layout
from benchmarks.profiles import PROFILES

Description = dict[str, Any]

_OPERATOR = "operator"
_NODE_PORT, _COORDINATOR_PORT, _HTTPS_PORT, _ETCD_PORT, _ETCD_PEER_PORT = 7100, 7200, 8443, 2379, 2380


def describe_organisations(layout: Layout, hosts: Sequence[str]) -> dict[str, Description]:
    """`hosts` are in the order of the layout's machines. A single coordinator has no etcd."""
    if len(hosts) < len(layout.machines):
        raise BenchmarkError(f"the layout needs {len(layout.machines)} hosts, got {len(hosts)}")
    descriptions: dict[str, Description] = {}
    for number, site in enumerate(layout.sites):
        name = f"site-{number:02d}"
        node_hosts = [hosts[index] for index in site.node_indexes]
        gateway_hosts = [hosts[index] for index in site.gateway_indexes]
        descriptions[name] = {
            "name": name,
            "nodes": _describe_processes(f"{name}-node", node_hosts, address=_NODE_PORT),
            "gateways": _describe_processes(f"{name}-gateway", gateway_hosts, address=_HTTPS_PORT),
        }
    operator_hosts = [hosts[index] for index in layout.operator_indexes]
    etcd_hosts = operator_hosts if len(operator_hosts) > 1 else []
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


def _set_process_counts(descriptions: dict[str, Description], layout: Layout, directory: Path) -> None:
    for (name, description), site in zip(descriptions.items(), layout.sites, strict=False):
        for gateway in description["gateways"]:
            path = directory / name / "kits" / gateway["name"] / "config.toml"
            config = tomllib.loads(path.read_text()) | {"max_processes": site.gateway_process_count}
            path.write_bytes(msgspec.toml.encode(config))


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
    parser.add_argument(
        "--hosts", type=Path, help="file with one host name per line; without it, print the layout"
    )
    parser.add_argument("--directory", type=Path, help="gets kits, cluster.json and hosts.tsv")
    parser.add_argument("--rate", type=parse_positive, help="peak queries/s; default: the profile's")
    parser.add_argument("--max-utilization", type=parse_positive, help="of a node's cores at the peak")
    parser.add_argument("--max-node-documents", type=parse_count)
    parser.add_argument("--nodes-per-site", type=parse_count, help="instead of --max-node-documents")
    parser.add_argument("--min-node-cores", type=parse_count)
    parser.add_argument("--max-shared-rate", type=parse_positive, help="of a gateway on a node's host")
    parser.add_argument("--coordinators", dest="coordinator_count", type=int, choices=(1, 3))
    parser.add_argument("--kit-directory", help="on the hosts")
    parser.add_argument("--data-directory", help="on the hosts")
    parser.add_argument("--set", type=parse_setting, action="append", default=[], metavar="KEY=VALUE")
    arguments = parser.parse_args()
    if (arguments.hosts is None) != (arguments.directory is None):
        parser.error("--hosts and --directory need each other")
    profile = PROFILES[arguments.profile]
    sizing = Sizing(profile.rate)._replace(**select_given(arguments, Sizing._fields))
    try:
        layout = create_layout(create_dataset(arguments, profile.dataset), sizing)
        if arguments.hosts is None:
            print(format_layout(layout))
            return
        descriptions = describe_organisations(layout, arguments.hosts.read_text().split())
        arguments.directory.mkdir(parents=True, exist_ok=True)
        _provision_organisations(descriptions, arguments)
        _set_process_counts(descriptions, layout, arguments.directory)
    except (BenchmarkError, OSError) as error:
        sys.exit(f"error: {error}")
    _write_cluster_file(descriptions, arguments.directory)
    (arguments.directory / "hosts.tsv").write_text("".join(list_assignments(descriptions)))


if __name__ == "__main__":
    main()
