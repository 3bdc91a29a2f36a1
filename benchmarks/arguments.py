"""Command-line arguments of the driver."""

import argparse
import sys
from pathlib import Path
from typing import get_args

from msgspec.structs import replace

from benchmarks.parallel import Part, count_cores
from benchmarks.profiles import PROFILES, CorpusName, Dataset, RunOptions, StallModel
from tenbridge.protocol.api import Ranking


def parse_positive(text: str) -> float:
    if not 0 < float(text) < float("inf"):
        raise argparse.ArgumentTypeError(f"expected a positive number, got {text!r}")
    return float(text)


def parse_count(text: str) -> int:
    parse_positive(text)
    return int(text)


def parse_part(text: str) -> Part:
    part = Part(*map(parse_count, text.partition("/")[::2]))
    if part.number > part.total:
        raise argparse.ArgumentTypeError(f"expected NUMBER/TOTAL with NUMBER <= TOTAL, got {text!r}")
    return part


def parse_setting(text: str) -> tuple[str, str]:
    key, separator, value = text.partition("=")
    if not separator:
        raise argparse.ArgumentTypeError(f"expected KEY=VALUE, got {text!r}")
    return key, value


def add_dataset_arguments(parser: argparse.ArgumentParser) -> None:
    group = parser.add_argument_group("dataset (defaults: a prepared --directory, else the profile)")
    group.add_argument("--profile", choices=PROFILES, required=True)
    group.add_argument("--sites", dest="site_count", type=parse_count)
    group.add_argument("--documents", dest="document_count", type=parse_count)
    group.add_argument("--pairs", dest="training_pairs_per_site", type=parse_count, help="per site")
    group.add_argument("--rounds", dest="round_count", type=int, help="rounds before the bulk load")
    group.add_argument("--seed", type=int, help="corpus seed; tune on one and report on another")
    group.add_argument("--corpus", choices=get_args(CorpusName))


def add_jobs_argument(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--jobs", type=parse_count, default=count_cores(), help="processes for loading and exact search"
    )


def add_executable_argument(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--tenbridge", default=str(Path(sys.executable).with_name("tenbridge")), help="executable to measure"
    )


def create_directory_parser(description: str | None, **default_counts: int) -> argparse.ArgumentParser:
    """Return a parser of a working directory, and of an integer option for each of `default_counts`."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("directory", type=Path)
    for name, default in default_counts.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    return parser


def select_given(arguments: argparse.Namespace, names: tuple[str, ...]) -> dict[str, object]:
    return {name: value for name in names if (value := getattr(arguments, name, None)) is not None}


def create_dataset(arguments: argparse.Namespace, defaults: Dataset) -> Dataset:
    return replace(defaults, **select_given(arguments, Dataset.__struct_fields__))


def create_run_options(arguments: argparse.Namespace) -> RunOptions:
    defaults = RunOptions(rate=PROFILES[arguments.profile].rate, abort_when_saturated=arguments.search)
    return replace(defaults, **select_given(arguments, RunOptions.__struct_fields__))


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        "python -m benchmarks.run", description="See docs/performance/benchmarks.md."
    )
    add_dataset_arguments(parser)
    add_jobs_argument(parser)
    add_executable_argument(parser)

    group = parser.add_argument_group("cluster")
    group.add_argument("--directory", type=Path, help="keeps the cluster, running, and the reports")
    group.add_argument("--stop", action="store_true", help="stop the cluster in --directory at the end")
    group.add_argument("--nodes-per-site", type=parse_count, default=3)
    group.add_argument("--gateways-per-site", metavar="N[,N...]")
    group.add_argument("--set", type=parse_setting, action="append", default=[], metavar="KEY=VALUE")
    group.add_argument("--cluster-file", type=Path, help="attach to the cluster of this cluster.json")
    group.add_argument(
        "--at-sites", action="store_true", help="leave the bulk load and exact search to benchmarks.remote"
    )
    group.add_argument("--prepare-only", action="store_true")

    group = parser.add_argument_group("measurement")
    group.add_argument("--rate", type=parse_positive, help="queries/s; with --search, the first rate")
    group.add_argument("--search", action="store_true", help="search for the main number")
    group.add_argument("--precision", type=parse_positive, default=0.05, help="of --search, as a share")
    group.add_argument("--stalls", choices=get_args(StallModel))
    group.add_argument("--ranking", choices=get_args(Ranking))
    group.add_argument("--no-migration", dest="migration", action="store_false", help="not a valid run")
    group.add_argument("--min-duration", dest="min_duration_s", type=parse_positive)
    group.add_argument("--migration-timeout", dest="migration_timeout_s", type=parse_positive)
    group.add_argument("--load-processes", dest="load_process_count", type=parse_count)
    group.add_argument("--samples", dest="sample_count", type=parse_count, help="queries checked for recall")
    group.add_argument("--trace-share", type=parse_positive, help="traced to attribute the slowest 1%%")

    group = parser.add_argument_group("scenarios")
    group.add_argument("--single-origin", action="store_true", help="send all requests to the first site")
    group.add_argument("--kill-sites", dest="killed_site_count", type=parse_count, help="one node in each")
    group.add_argument("--overload", dest="overload_duration_s", type=parse_positive, help="at twice --rate")
    group.add_argument("--scenario-start", dest="scenario_start_s", type=parse_positive)
    return parser
