"""The machines that the sizing guide (docs/how-to/sizing.md) gives a consortium."""

import math
from collections import Counter
from collections.abc import Sequence
from typing import NamedTuple

from benchmarks.cluster import BenchmarkError
from benchmarks.corpus import compute_zipf_weights
from benchmarks.profiles import Dataset
from tenbridge.gateway.processes.pool import MAX_DEFAULT_PROCESS_COUNT

GATEWAYS_PER_SITE = 2

_SHARD_COUNT = 8
_REPLICA_COUNT = 3
# A set of replicas pays for messages and audit records, and for a scan (journal/the-400m-proof.md).
_SET_FIXED_CPU_S_PER_QUERY = 0.00055
_SCAN_CPU_S_AT_A_MILLION_DOCUMENTS = 0.00075
# A gateway of a quiet site sends nearly every query in a batch of its own.
_SHARED_GATEWAY_CPU_S_PER_QUERY = 0.01
_NODE_BYTES = 300e6
_NODE_BYTES_PER_DOCUMENT = 1_104
_BYTES_PER_CORE = 4 * 2**30
_MIN_CORE_COUNT = 2
_QUERIES_PER_GATEWAY_PROCESS = 300


class Sizing(NamedTuple):
    """`rate` is the consortium's peak. A site's gateways share its nodes' hosts up to `max_shared_rate`.

    At the default `max_utilization`, two nodes of a set still carry the peak.
    """

    rate: float
    max_utilization: float = 0.6
    max_node_documents: int = 13_000_000
    max_shared_rate: float = 50
    coordinator_count: int = 3
    nodes_per_site: int | None = None
    min_node_cores: int = _MIN_CORE_COUNT


class Machine(NamedTuple):
    role: str
    site_number: int | None
    core_count: int


class SiteLayout(NamedTuple):
    """The indexes are those of `Layout.machines`."""

    node_indexes: Sequence[int]
    gateway_indexes: Sequence[int]
    gateway_process_count: int


class Layout(NamedTuple):
    machines: list[Machine]
    sites: list[SiteLayout]
    operator_indexes: Sequence[int]


def count_node_documents(document_count: int, node_count: int) -> float:
    """Return the documents of the site's fullest node."""
    return document_count * math.ceil(_SHARD_COUNT * _REPLICA_COUNT / node_count) / _SHARD_COUNT


def count_nodes(document_count: int, max_node_documents: int) -> int:
    """A set's cost grows far slower than its documents, so a site gets as few sets as hold them."""
    for set_count in range(1, _SHARD_COUNT + 1):
        if count_node_documents(document_count, set_count * _REPLICA_COUNT) <= max_node_documents:
            return set_count * _REPLICA_COUNT
    raise BenchmarkError(f"document_count={document_count} exceeds max_node_documents={max_node_documents}")


def estimate_set_cpu_seconds(node_documents: float) -> float:
    """Return the CPU time of one query on a set of replicas, at a rate of thousands per second."""
    return _SET_FIXED_CPU_S_PER_QUERY + _SCAN_CPU_S_AT_A_MILLION_DOCUMENTS * math.sqrt(node_documents / 1e6)


def count_node_cores(node_documents: float, own_rate: float, sizing: Sizing) -> int:
    """`own_rate` is the part of `sizing.rate` that starts at the node's site."""
    busy_cores = sizing.rate * estimate_set_cpu_seconds(node_documents)
    if own_rate <= sizing.max_shared_rate:
        busy_cores += own_rate * _SHARED_GATEWAY_CPU_S_PER_QUERY
    search_cores = busy_cores / _REPLICA_COUNT / sizing.max_utilization
    memory_cores = (_NODE_BYTES + _NODE_BYTES_PER_DOCUMENT * node_documents) / _BYTES_PER_CORE
    return math.ceil(max(search_cores, memory_cores, sizing.min_node_cores))


def create_layout(dataset: Dataset, sizing: Sizing) -> Layout:
    """The nodes' machines come first, from the largest site on, then the operator's and the gateways'."""
    machines: list[Machine] = []

    def add_machines(count: int, machine: Machine) -> range:
        machines.extend([machine] * count)
        return range(len(machines) - count, len(machines))

    site_nodes, own_rates = [], sizing.rate * compute_zipf_weights(dataset.site_count)
    for number, size in enumerate(dataset.site_sizes):
        node_count = sizing.nodes_per_site or count_nodes(size, sizing.max_node_documents)
        core_count = count_node_cores(count_node_documents(size, node_count), own_rates[number], sizing)
        site_nodes.append(add_machines(node_count, Machine("node", number, core_count)))
    operator_indexes = add_machines(sizing.coordinator_count, Machine("coordinator", None, _MIN_CORE_COUNT))
    sites = []
    for number, own_rate in enumerate(own_rates):
        process_count = math.ceil(own_rate / _QUERIES_PER_GATEWAY_PROCESS)
        gateway_indexes = site_nodes[number][-GATEWAYS_PER_SITE:]
        if own_rate > sizing.max_shared_rate:
            # The other gateways carry the peak without one.
            gateway_count = math.ceil(process_count / MAX_DEFAULT_PROCESS_COUNT) + GATEWAYS_PER_SITE - 1
            process_count = min(process_count, MAX_DEFAULT_PROCESS_COUNT)
            gateway_indexes = add_machines(gateway_count, Machine("gateway", number, process_count + 1))
        sites.append(SiteLayout(site_nodes[number], gateway_indexes, process_count))
    return Layout(machines, sites, operator_indexes)


def format_layout(layout: Layout) -> str:
    """Each row describes consecutive hosts."""
    rows, first_index = ["first_host\tcount\tcores\trole\tsite"], 0
    for machine, count in Counter(layout.machines).items():
        site = "-" if machine.site_number is None else machine.site_number
        rows.append(f"{first_index}\t{count}\t{machine.core_count}\t{machine.role}\t{site}")
        first_index += count
    core_count = sum(machine.core_count for machine in layout.machines)
    return "\n".join([*rows, f"{len(layout.machines)} hosts with {core_count} cores, without the driver"])
