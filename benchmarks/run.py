"""The benchmark driver: prepares a cluster, measures it and prints the main number last."""

import argparse
import contextlib
import signal
import sys
import tempfile
from pathlib import Path

from msgspec.structs import replace

from benchmarks.api import ClusterApi
from benchmarks.arguments import create_dataset, create_parser, create_run_options
from benchmarks.cluster import BenchmarkError, LocalCluster, read_cluster
from benchmarks.evaluation import Evaluation
from benchmarks.measurement import Measurement
from benchmarks.preparation import prepare_cluster, read_preparation
from benchmarks.profiles import PROFILES, STALL_FRACTION, Dataset
from benchmarks.rate_search import find_highest_rate
from benchmarks.report import Report
from benchmarks.summary import format_main_number, format_report


class Driver:
    """`cleanup` stops the cluster and removes a temporary directory."""

    def __init__(self, arguments: argparse.Namespace, cleanup: contextlib.ExitStack) -> None:
        self._arguments = arguments
        round_trips_ms = PROFILES[arguments.profile].round_trips_ms if arguments.cluster_file is None else ()
        self._options = replace(create_run_options(arguments), round_trips_ms=round_trips_ms)
        directory = arguments.directory or cleanup.enter_context(tempfile.TemporaryDirectory())
        self._directory = Path(directory).absolute()
        self._directory.mkdir(parents=True, exist_ok=True)
        self._dataset = self._select_dataset()
        self._deviations: set[str] = set()
        self._local: LocalCluster | None = None
        if arguments.cluster_file is None:
            self._local = LocalCluster(
                arguments.tenbridge, self._directory, self._list_up_arguments(), self._options.round_trips_ms
            )
            if arguments.stop or arguments.directory is None:
                cleanup.callback(self._local.stop)

    def run(self) -> None:
        arguments = self._arguments
        with self._connect_cluster() as api:
            prepare_cluster(api, self._directory, self._dataset, arguments.jobs, not arguments.at_sites)
        if arguments.prepare_only:
            return
        rate = self._options.rate
        if arguments.at_sites:
            self._measure_rate(rate)
            return
        if arguments.search:
            main_number = find_highest_rate(self._meets_target, rate, arguments.precision)
        else:
            main_number = rate if self._meets_target(rate) else 0
        print(format_main_number(main_number, sorted(self._deviations)))

    def _select_dataset(self) -> Dataset:
        prepared = read_preparation(self._directory)
        defaults = prepared.dataset if prepared else PROFILES[self._arguments.profile].dataset
        dataset = create_dataset(self._arguments, defaults)
        if self._arguments.at_sites:
            # The sites may have loaded more documents since the preparation.
            defaults = replace(defaults, document_count=dataset.document_count)
        if prepared is not None and defaults != dataset:
            raise BenchmarkError(f"{self._directory} holds {prepared.dataset}, not {dataset}")
        return dataset

    def _list_up_arguments(self) -> list[str]:
        arguments = self._arguments
        gateway_count = arguments.gateways_per_site or PROFILES[arguments.profile].gateways_per_site
        return [
            f"--sites={self._dataset.site_count}",
            f"--nodes-per-site={arguments.nodes_per_site}",
            f"--replicas={min(arguments.nodes_per_site, 3)}",
            f"--gateways-per-site={gateway_count}",
        ]

    def _connect_cluster(self) -> ClusterApi:
        if self._local is None:
            return ClusterApi(read_cluster(self._arguments.cluster_file))
        delays_requests = self._options.stalls in ("requests", "both")
        return ClusterApi(
            self._local.start(STALL_FRACTION if delays_requests else 0, dict(self._arguments.set))
        )

    def _measure_rate(self, rate: float) -> Evaluation:
        with self._connect_cluster() as api:
            processes = api.cluster.processes if self._local else []
            settings = self._local.read_settings() if self._local else {}
            options = replace(self._options, rate=rate, settings=settings)
            measurement = Measurement(api, processes, self._directory, self._dataset, options)
            window = measurement.run()
            if self._local is not None:
                self._local.start_processes(window.killed_nodes)
            evaluation = Evaluation(measurement.run_directory, self._arguments.jobs)
            evaluation.save_inputs(api)
        print(f"recorded {measurement.run_directory}")
        return evaluation

    def _meets_target(self, rate: float) -> bool:
        report = publish_report(self._measure_rate(rate))
        self._deviations.update(report.deviations)
        return report.meets_target()


def publish_report(evaluation: Evaluation) -> Report:
    """Write and print the report. A broken promise ends the benchmark without a main number."""
    report = evaluation.write_report()
    print(format_report(report), end="\n\n")
    if report.violation_counts:
        raise BenchmarkError(f"the run is void: violation_counts={report.violation_counts}")
    return report


def configure_process() -> None:
    """Flush every line, and unwind on SIGTERM, so that paused nodes are resumed."""
    sys.stdout.reconfigure(line_buffering=True)
    signal.signal(signal.SIGTERM, signal.default_int_handler)


def main() -> None:
    parser = create_parser()
    arguments = parser.parse_args()
    if arguments.cluster_file is None and arguments.profile == "consortium":
        parser.error("--profile consortium needs --cluster-file")
    if arguments.cluster_file and (arguments.directory is None or arguments.killed_site_count):
        parser.error("--cluster-file needs --directory and excludes --kill-sites")
    if arguments.at_sites and (arguments.cluster_file is None or arguments.search):
        parser.error("--at-sites needs --cluster-file and excludes --search")
    configure_process()
    try:
        with contextlib.ExitStack() as cleanup:
            Driver(arguments, cleanup).run()
    except BenchmarkError as error:
        sys.exit(f"error: {error}")


if __name__ == "__main__":
    main()
