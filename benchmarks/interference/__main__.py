"""Runs scenarios on a local cluster of any release. See docs/performance/benchmarks.md."""

import argparse
import sys
import time
from functools import partial
from pathlib import Path

from benchmarks.api import ClusterApi
from benchmarks.arguments import add_executable_argument, parse_count, parse_positive
from benchmarks.cluster import BenchmarkError, LocalCluster
from benchmarks.interference.scenarios import SCENARIOS, Scenarios
from benchmarks.interference.site import MeasuredSite
from benchmarks.interference.traffic import Traffic
from benchmarks.preparation import prepare_cluster, read_preparation, wait_until_settled
from benchmarks.profiles import Dataset
from benchmarks.run import configure_process

_WARM_UP_S = 3


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser("python -m benchmarks.interference", description=__doc__)
    parser.add_argument("directory", type=Path, help="keeps the cluster's data for further runs")
    parser.add_argument("scenarios", nargs="*", metavar="SCENARIO", help=", ".join(SCENARIOS))
    add_executable_argument(parser)
    parser.add_argument("--sites", type=parse_count, default=2)
    parser.add_argument(
        "--documents", type=parse_count, default=1_000_000, help="15/16 are at the first of two"
    )
    parser.add_argument("--gateways", type=parse_count, default=1, help="of the first site; loads use all")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--cores-per-node", type=int, default=0, help="0: all processes share all cores")
    parser.add_argument("--search-rate", type=parse_positive, default=100, help="per second")
    parser.add_argument("--put-rate", type=parse_positive, default=40, help="per second")
    parser.add_argument("--duration", type=parse_positive, default=10, help="seconds of a window")
    parser.add_argument("--load", type=parse_count, default=200_000, help="documents of a bulk load")
    parser.add_argument("--jobs", type=parse_count, default=2, help="loading processes")
    arguments = parser.parse_args()
    if unknown_names := set(arguments.scenarios) - SCENARIOS.keys():
        parser.error(f"unknown scenarios={sorted(unknown_names)}")
    return arguments


def run_scenarios(arguments: argparse.Namespace) -> None:
    directory = arguments.directory.absolute()
    directory.mkdir(parents=True, exist_ok=True)
    dataset = Dataset(
        site_count=arguments.sites,
        document_count=arguments.documents,
        training_pairs_per_site=5_000,
        round_count=2,
        seed=arguments.seed,
    )
    if (preparation := read_preparation(directory)) is not None:
        dataset = preparation.dataset
    gateway_counts = f"{arguments.gateways},1" if dataset.site_count > 1 else arguments.gateways
    topology = [f"--sites={dataset.site_count}", f"--gateways-per-site={gateway_counts}"]
    local = LocalCluster(arguments.tenbridge, directory, topology, ())
    try:
        with ClusterApi(local.start(0, {})) as api:
            prepare_cluster(api, directory, dataset, arguments.jobs, load_bulk=True)
            site, traffic = MeasuredSite(local, api, arguments.cores_per_node), Traffic(api.cluster, dataset)
            rates = arguments.search_rate, arguments.put_rate
            scenarios = Scenarios(
                api, dataset, site, traffic, *rates, arguments.duration, arguments.load, arguments.jobs
            )
            for name in arguments.scenarios:
                wait_until_settled(api)
                traffic.run_beside(partial(time.sleep, _WARM_UP_S), scenarios.search_rate, scenarios.put_rate)
                SCENARIOS[name](scenarios)
    finally:
        local.stop()


if __name__ == "__main__":
    configure_process()
    try:
        run_scenarios(parse_arguments())
    except BenchmarkError as error:
        sys.exit(f"error: {error}")
