"""The parts of a benchmark that run on the machines of a distributed cluster."""

import argparse
import sys
import time
from pathlib import Path

import msgspec

from benchmarks.api import ClusterApi
from benchmarks.arguments import (
    add_dataset_arguments,
    add_jobs_argument,
    create_dataset,
    parse_count,
    parse_part,
    parse_positive,
)
from benchmarks.cluster import BenchmarkError, read_cluster
from benchmarks.corpus import compute_site_sizes
from benchmarks.evaluation import Evaluation
from benchmarks.faults import pause_at_random
from benchmarks.ground_truth import REQUEST_FILE_NAME, TruthRequest, write_ground_truth
from benchmarks.machine_counters import read_machine_counters
from benchmarks.parallel import WHOLE_SITE
from benchmarks.preparation import get_bulk_range, load_documents
from benchmarks.profiles import PROFILES
from benchmarks.progress import sample_progress
from benchmarks.resources import ResourceMonitor, UsageSample
from benchmarks.run import configure_process, publish_report
from benchmarks.search_features import FeatureBenchmark
from benchmarks.summary import format_main_number


def load_site(arguments: argparse.Namespace) -> None:
    """Load the documents of one site that follow its training documents."""
    dataset = create_dataset(arguments, PROFILES[arguments.profile].dataset)
    indices = get_bulk_range(dataset, arguments.site)
    if arguments.loaded_documents:
        loaded_sizes = compute_site_sizes(arguments.loaded_documents, dataset.site_count)
        indices = range(loaded_sizes[arguments.site], indices.stop)
    ranges = {arguments.site: arguments.part.select_indices(indices)}
    cluster = read_cluster(arguments.cluster_file)
    load_documents(cluster, dataset, ranges, arguments.jobs, arguments.metadata)


def monitor_processes(arguments: argparse.Namespace) -> None:
    """Pause this machine's nodes at random, and print a usage sample of its servers every second."""
    roles = {pid: role for role in ("node", "gateway", "coordinator") for pid in getattr(arguments, role)}
    monitor = ResourceMonitor(roles)
    deadline = time.monotonic() + arguments.duration
    with pause_at_random([] if arguments.no_pauses else arguments.node):
        while time.monotonic() < deadline:
            time.sleep(1)
            monitor.take_sample()
            sample = UsageSample(time.time(), monitor.get_usage(), read_machine_counters(roles))
            print(msgspec.json.encode(sample).decode())


def record_progress(arguments: argparse.Namespace) -> None:
    """Print every site's progress in building model versions, every few seconds."""
    with ClusterApi(read_cluster(arguments.cluster_file)) as api:
        for sample in sample_progress(api, arguments.duration):
            print(msgspec.json.encode(sample).decode())


def compute_truth(arguments: argparse.Namespace) -> None:
    """Answer the truth request in the run directory for one site, and save a truth file beside it."""
    directory = arguments.run_directory
    request = msgspec.json.decode((directory / REQUEST_FILE_NAME).read_bytes(), type=TruthRequest)
    with ClusterApi(read_cluster(arguments.cluster_file)) as api:
        for version in set(request.versions):
            api.download_weights(version, directory)
    write_ground_truth(request, directory, [arguments.site], arguments.jobs, arguments.part)


def finish_report(arguments: argparse.Namespace) -> None:
    """On the driver's machine: evaluate a recorded run with the truth and usage files of the sites."""
    report = publish_report(Evaluation(arguments.run_directory, arguments.jobs))
    print(format_main_number(report.window.options.rate if report.meets_target() else 0, report.deviations))


def time_features(arguments: argparse.Namespace) -> None:
    """Time identifier searches, filters, grouping and batches at a first site that has metadata."""
    dataset = create_dataset(arguments, PROFILES[arguments.profile].dataset)
    with ClusterApi(read_cluster(arguments.cluster_file)) as api:
        FeatureBenchmark(api, dataset, arguments.queries).print_report()


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.remote", description=__doc__)
    commands = parser.add_subparsers(required=True)
    functions = {
        "load": load_site,
        "monitor": monitor_processes,
        "progress": record_progress,
        "truth": compute_truth,
        "report": finish_report,
        "features": time_features,
    }
    parsers = {name: commands.add_parser(name, help=function.__doc__) for name, function in functions.items()}
    for name, function in functions.items():
        parsers[name].set_defaults(function=function)
    for name in ("load", "features"):
        add_dataset_arguments(parsers[name])
    parsers["features"].add_argument("--queries", type=parse_count, default=40, help="for each filter")
    parsers["load"].add_argument(
        "--loaded-documents", type=parse_count, help="--documents of an earlier load"
    )
    parsers["load"].add_argument("--metadata", action="store_true", help="add fields for filters")
    for name in ("load", "progress", "truth", "features"):
        parsers[name].add_argument("--cluster-file", type=Path, required=True)
    for name in ("load", "truth"):
        parsers[name].add_argument("--site", type=int, required=True, help="position in cluster.json")
        parsers[name].add_argument("--part", type=parse_part, default=WHOLE_SITE, metavar="NUMBER/TOTAL")
    for name in ("truth", "report"):
        parsers[name].add_argument("--run-directory", type=Path, required=True)
    for name in ("load", "truth", "report"):
        add_jobs_argument(parsers[name])
    for role in ("node", "gateway", "coordinator"):
        parsers["monitor"].add_argument(f"--{role}", type=int, nargs="*", default=[], metavar="PID")
    for name in ("monitor", "progress"):
        parsers[name].add_argument("--duration", type=parse_positive, required=True, help="seconds")
    parsers["monitor"].add_argument("--no-pauses", action="store_true")
    arguments = parser.parse_args()
    configure_process()
    try:
        arguments.function(arguments)
    except BenchmarkError as error:
        sys.exit(f"error: {error}")


if __name__ == "__main__":
    main()
