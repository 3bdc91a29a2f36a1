"""Scan CPU and recall of each kind of search at one site, for one build or for several in alternation.

python -m benchmarks.index.scan create DIRECTORY --corpus notes --documents 3000000
python -m benchmarks.index.scan measure DIRECTORY old=OTHER/.venv/bin/python new

A build is NAME[=PYTHON][,terms=NAME][,segments=NAME]. Its indexes are DIRECTORY/terms-NAME and
DIRECTORY/segments-NAME, which it builds if they are missing. For the corpora, see the manual.
"""

import argparse
import hashlib
import pickle
import subprocess
import sys
from collections.abc import Sequence
from contextlib import ExitStack, closing
from pathlib import Path
from typing import Any

import numpy as np

from benchmarks.index.scan_queries import MIX_KINDS, Search, generate_mix, generate_other_searches
from benchmarks.index.scan_site import CORPUS_NAMES, SiteDescription, create_site, read_description
from benchmarks.parallel import count_cores

_SEARCHES_PER_TURN = 10
# Scores of the same row differ by this much between orders of summation.
_TIE_TOLERANCE = 1e-5


class Build:
    """A worker process under the build's interpreter."""

    def __init__(self, specification: str, directory: Path, process_count: int) -> None:
        head, *options = specification.split(",")
        self.name, _, python = head.partition("=")
        names = {"terms": self.name, "segments": self.name} | dict(each.split("=") for each in options)
        self._index_directories = {kind: directory / f"{kind}-{name}" for kind, name in names.items()}
        arguments = [str(directory.resolve()), names["terms"], names["segments"], str(process_count)]
        self._process = subprocess.Popen(
            [python or sys.executable, "-m", "benchmarks.index.scan_worker", *arguments],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )

    def call_method(self, method: str, *arguments: Any) -> Any:
        pickle.dump((method, arguments), self._process.stdin)
        self._process.stdin.flush()
        return pickle.load(self._process.stdout)

    def read_build_seconds(self) -> dict[str, float]:
        return {
            kind: float((path / "build-seconds").read_text())
            for kind, path in self._index_directories.items()
        }

    def close(self) -> None:
        self._process.communicate()


def load_exact_scores(
    directory: Path, build: Build, searches: Sequence[Search], thread_count: int
) -> list[np.ndarray]:
    """The first build that needs a search's exact scores computes them, and `directory` caches them."""
    (directory / "exact").mkdir(exist_ok=True)
    paths = [
        directory / "exact" / hashlib.sha256(description).hexdigest()
        for description in build.call_method("describe_scores", searches)
    ]
    missing = {path: search for path, search in zip(paths, searches, strict=True) if not path.exists()}
    computed = build.call_method("compute_exact_scores", list(missing.values()), thread_count)
    for path, scores in zip(missing, computed, strict=True):
        path.write_bytes(scores.tobytes())
    return [np.fromfile(path) for path in paths]


def compute_recall(scores: np.ndarray, exact_scores: np.ndarray) -> float:
    """Ties are allowed. A score above that of the same rank in the exact search is an error."""
    if np.any(scores > exact_scores[: len(scores)] + 10 * _TIE_TOLERANCE):
        raise ValueError(f"scores={scores[:10]} exceed exact_scores={exact_scores[:10]}")
    return float(np.sum(scores >= exact_scores[-1] - _TIE_TOLERANCE) / len(exact_scores))


def alternate_builds(
    builds: Sequence[Build], searches: Sequence[Search], exact_scores: Sequence[Sequence[np.ndarray]]
) -> np.ndarray:
    """Return (milliseconds, recall) by build and search.

    The builds take turns on different searches, so that they share the machine's load but no cached data.
    """
    results, starts = np.zeros((len(builds), len(searches), 2)), range(0, len(searches), _SEARCHES_PER_TURN)
    for turn in range(len(starts)):
        for number, build in enumerate(builds):
            start = starts[(turn + number * len(starts) // len(builds)) % len(starts)]
            timings = build.call_method("time_searches", searches[start : start + _SEARCHES_PER_TURN])
            for index, (seconds, scores) in enumerate(timings, start):
                results[number, index] = 1e3 * seconds, compute_recall(scores, exact_scores[number][index])
    return results


def print_table(builds: Sequence[Build], searches: Sequence[Search], runs: np.ndarray) -> None:
    """Each search counts with the median of its runs. The ratios are those of each run's means."""
    kinds, medians = np.array([each.kind for each in searches]), np.median(runs, axis=0)
    rows = {kind: kinds == kind for kind in sorted(set(kinds.tolist()) - set(MIX_KINDS))}
    rows |= {kind: kinds == kind for kind in MIX_KINDS} | {"mix": np.isin(kinds, MIX_KINDS)}
    titles = [f"{build.name}: mean / p99 / max ms, recall" for build in builds]
    titles += [f"{builds[0].name} / {build.name}" for build in builds[1:]]
    print(f"| Search | Count | {' | '.join(titles)} |\n|{'---|' * (len(titles) + 2)}")
    for kind, is_selected in rows.items():
        if is_selected.any():
            cells = [
                f"{times.mean():.2f} / {np.percentile(times, 99):.1f} / {times.max():.1f}, "
                f"{recalls.mean():.4f}"
                for times, recalls in medians[:, is_selected].swapaxes(1, 2)
            ]
            means = runs[:, :, is_selected, 0].mean(axis=2).T
            cells += [", ".join(f"{ratio:.2f}" for ratio in means[0] / other) for other in means[1:]]
            print(f"| {kind} | {is_selected.sum()} | {' | '.join(cells)} |")


def select_searches(description: SiteDescription, options: argparse.Namespace) -> list[Search]:
    searches = generate_mix(description, options.queries, options.seed)
    if options.kinds != ["mix"]:
        searches += generate_other_searches(description, options.other_queries, options.seed)
    if options.kinds != ["all"]:
        kinds = {*options.kinds, *(MIX_KINDS if "mix" in options.kinds else ())}
        searches = [each for each in searches if each.kind in kinds]
    return [searches[index] for index in np.random.default_rng(0).permutation(len(searches))]


def measure_builds(options: argparse.Namespace) -> None:
    description = read_description(options.directory)
    searches = select_searches(description, options)
    with ExitStack() as stack:
        builds, exact_scores = [], []
        for specification in options.builds:
            build = stack.enter_context(closing(Build(specification, options.directory, options.processes)))
            if options.all_terms:
                build.call_method("set_omission", False)
            if options.weight is not None:
                build.call_method("set_weight", options.weight)
            if options.instruction_set:
                build.call_method("set_instruction_set", options.instruction_set)
            build.call_method("time_searches", generate_mix(description, 20, options.seed + 2_000))
            sizes, seconds = build.call_method("measure_bytes"), build.read_build_seconds()
            print(
                f"{build.name}: {sum(sizes.values()):.0f} bytes per row",
                f"({', '.join(f'{name} {size:.0f}' for name, size in sizes.items())}); build us per row:",
                ", ".join(
                    f"{name} {1e6 * each / description.row_count:.1f}" for name, each in seconds.items()
                ),
                flush=True,
            )
            builds.append(build)
            exact_scores.append(load_exact_scores(options.directory, build, searches, options.processes))
        runs = [alternate_builds(builds, searches, exact_scores) for _ in range(options.repeats)]
        print_table(builds, searches, np.array(runs))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    commands = parser.add_subparsers(dest="command", required=True)
    create, measure = commands.add_parser("create"), commands.add_parser("measure")
    for command in (create, measure):
        command.add_argument("directory", type=Path)
        command.add_argument("--processes", type=int, default=count_cores())
    create.add_argument("--corpus", choices=CORPUS_NAMES, required=True)
    create.add_argument("--passages", type=Path, help="of 'text' and 'letters': a file with one on each line")
    create.add_argument("--documents", type=int, required=True)
    create.add_argument("--rounds", type=int, default=8)
    create.add_argument("--model", type=Path, help="use this model file instead of training one")
    create.add_argument("--seed", type=int, default=1, help="of the corpus")
    measure.add_argument("builds", nargs="+", help="ratios are relative to the first")
    measure.add_argument("--kinds", nargs="+", default=["mix"], help="'all', or names from the first column")
    measure.add_argument("--queries", type=int, default=1_000, help="in the mix")
    measure.add_argument("--other-queries", type=int, default=50, help="of each other kind")
    measure.add_argument("--repeats", type=int, default=3)
    measure.add_argument("--weight", type=float, help="replaces the model's lexical weight")
    measure.add_argument(
        "--instruction-set", choices=("avx512", "avx2", "portable"), help="default: the best"
    )
    measure.add_argument("--all-terms", action="store_true", help="no build omits frequent terms")
    measure.add_argument("--seed", type=int, default=2, help="of the queries")
    options = parser.parse_args()
    if options.command == "measure":
        measure_builds(options)
        return
    if (options.corpus in ("text", "letters")) != (options.passages is not None):
        parser.error("--passages is required for --corpus text and letters, and only for those")
    passages = str(options.passages.resolve()) if options.passages else ""
    description = SiteDescription(options.corpus, options.documents, options.seed, passages)
    create_site(options.directory, description, options.rounds, options.model, options.processes)


if __name__ == "__main__":
    main()
