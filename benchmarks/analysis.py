"""Parsing and checking of the recorded searches after the window, one load process's file at a time."""

import random
from collections import Counter, defaultdict
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from benchmarks.accuracy import compute_ndcg
from benchmarks.corpus import QueryKind
from benchmarks.history import read_history
from benchmarks.http_client import NO_RESPONSE
from benchmarks.measurement import Window
from benchmarks.parallel import create_process_pool
from benchmarks.promises import ResponseChecker, check_version_order
from benchmarks.records import NEVER, Answer, SearchRecord, decode_search_response, read_records

# `offset` is the scheduled time in the window, negative for the warm-up and for untimed records.
# `latency` is infinite for a miss, and `version` is 0 without a result list.
TIMING = np.dtype(
    [
        ("offset", "f8"),
        ("send", "f8"),
        ("receive", "f8"),
        ("latency", "f8"),
        ("version", "i8"),
        ("is_hedge", "?"),
    ]
)
_NDCG_SAMPLES_PER_KIND = 1_000


class Analysis(NamedTuple):
    timings: NDArray[np.void]
    miss_reasons: Counter[str]
    violations: list[str]
    samples: list[Answer]
    ndcg: dict[str, list[float]]


def analyze_searches(run_directory: Path, window: Window, process_count: int) -> Analysis:
    """Check every response. The samples depend only on the recorded files."""
    paths = sorted(run_directory.glob("searches-*"))
    with create_process_pool(min(process_count, len(paths))) as pool:
        parts = list(pool.map(analyze_file, paths, [window] * len(paths)))
    timings = np.concatenate([part.timings for part in parts])
    answered = timings[timings["version"] > 0]
    violations = [violation for part in parts for violation in part.violations]
    violations += check_version_order(
        answered["send"], answered["receive"], answered["version"], window.initial_version
    )
    samples = [sample for part in parts for sample in part.samples]
    random.Random(0).shuffle(samples)
    ndcg = defaultdict(list)
    for part in parts:
        for name, values in part.ndcg.items():
            ndcg[name] += values
    miss_reasons = sum((part.miss_reasons for part in parts), Counter())
    return Analysis(timings, miss_reasons, violations, samples[: window.options.sample_count], ndcg)


def analyze_file(path: Path, window: Window) -> Analysis:
    checker = ResponseChecker(window.site_names, read_history(path.parent, window.dataset.site_sizes))
    records = read_records([path], SearchRecord)
    timings = np.zeros(len(records), TIMING)
    miss_reasons: Counter[str] = Counter()
    violations: list[str] = []
    complete: list[SearchRecord] = []
    for row, record in enumerate(records):
        version, miss_reason = _check_record(record, window.options.ranking, checker, violations)
        offset, latency = -NEVER, NEVER
        if record.scheduled_time is not None and record.scheduled_time >= window.start_time:
            offset = record.scheduled_time - window.start_time
            if miss_reason is None:
                latency = record.receive_time - record.scheduled_time
                complete.append(record)
            else:
                miss_reasons[miss_reason] += 1
        timings[row] = offset, record.send_time, record.receive_time, latency, version, record.is_hedge
    ndcg = _rate_relevance(_select_rated_records(records, timings), window, checker)
    random.Random(0).shuffle(complete)
    samples = [
        Answer(record, decode_search_response(record.body))
        for record in complete[: window.options.sample_count]
    ]
    return Analysis(timings, miss_reasons, violations, samples, ndcg)


def _check_record(
    record: SearchRecord, ranking: str, checker: ResponseChecker, violations: list[str]
) -> tuple[int, str | None]:
    """Append to `violations`. Return the model version, and the reason if the response is a miss."""
    if record.status == NO_RESPONSE:
        return 0, "no_response"
    try:
        if record.status != 200:
            problem = msgspec.json.decode(record.body, type=dict)
            if problem.get("hits"):
                violations.append(f"P8: a refusal with status={record.status} carries hits")
            return 0, f"{record.status}_{problem.get('code')}"
        response = decode_search_response(record.body)
    except msgspec.DecodeError as error:
        violations.append(f"format: status={record.status} with body={record.body[:200]!r}: {error}")
        return 0, "malformed"
    violations += checker.check_response(record, response)
    if response.missing_sites:
        return response.model_version, f"partial_{response.missing_sites[0].reason}"
    # A gateway that cannot read its site's policy ranks densely, which is cheaper than the measured search.
    if response.ranking not in (None, ranking):
        return response.model_version, f"ranking_{response.ranking}"
    return response.model_version, None


def _select_rated_records(records: list[SearchRecord], timings: NDArray[np.void]) -> list[SearchRecord]:
    """Return the first scheduled queries of each kind, except misses. Runs of one schedule share them."""
    counts: Counter[QueryKind] = Counter()
    selected = []
    for row in np.argsort(timings["offset"], kind="stable"):
        if timings[row]["offset"] >= 0 and counts[kind := records[row].query.kind] < _NDCG_SAMPLES_PER_KIND:
            counts[kind] += 1
            if timings[row]["latency"] < NEVER:
                selected.append(records[row])
    return selected


def _rate_relevance(
    records: list[SearchRecord], window: Window, checker: ResponseChecker
) -> dict[str, list[float]]:
    corpus = window.dataset.get_corpus()
    ndcg = defaultdict(list)
    for record in records:
        response, kind = decode_search_response(record.body), QueryKind(record.query.kind)
        lists = {kind.name.lower(): response.hits}
        if kind == QueryKind.IDENTIFIER and response.identifier_hits is not None:
            lists["identifier_hits"] = response.identifier_hits
        for name, hits in lists.items():
            ndcg[name].append(compute_ndcg(corpus, checker.site_numbers, record.query, hits))
    return ndcg
