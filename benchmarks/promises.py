"""Checks of recorded responses against the promises. Each yields a message per violation."""

import itertools
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from benchmarks.history import SEARCHABLE_WITHIN_S, WriteHistory
from benchmarks.records import NEVER, Hit, SearchRecord, SearchResponse, WriteRecord

MIN_COVERAGE = 0.9
SCORE_TOLERANCE = 0.01
MISSING_REASONS = {"unreachable", "timeout", "incomplete", "version_not_ready", "overloaded", "refused"}


class ResponseChecker:
    def __init__(self, site_names: Sequence[str], history: WriteHistory) -> None:
        self.site_numbers = {name: number for number, name in enumerate(site_names)}
        self._history = history

    def check_response(self, record: SearchRecord, response: SearchResponse) -> Iterator[str]:
        yield from self._check_coverage(response)
        k, hit_count = record.query.k, len(response.hits)
        if hit_count > k or (hit_count < k and not response.missing_sites):
            yield f"hits: {hit_count} hits for k={k}"
        yield from self._check_hits(record, response.hits)
        yield from self._check_hits(record, response.identifier_hits or [])

    def _check_coverage(self, response: SearchResponse) -> Iterator[str]:
        coverage, site_count = response.coverage, len(self.site_numbers)
        missing = {
            entry.site
            for entry in response.missing_sites
            if entry.site in self.site_numbers and entry.reason in MISSING_REASONS
        }
        if (
            coverage.site_count != site_count
            or len(missing) != len(response.missing_sites)
            or coverage.covered_site_count + len(missing) != site_count
            or abs(coverage.fraction - coverage.covered_site_count / site_count) > 1e-3
        ):
            yield f"P8: {coverage} disagrees with {response.missing_sites} of {site_count} sites"
        if coverage.covered_site_count / site_count < MIN_COVERAGE:
            yield f"P8: answered with {coverage}, below min_coverage={MIN_COVERAGE}"

    def _check_hits(self, record: SearchRecord, hits: Sequence[Hit]) -> Iterator[str]:
        if any(first.score < second.score for first, second in itertools.pairwise(hits)):
            yield "hits: scores are not in descending order"
        if len({(hit.site, hit.id) for hit in hits}) != len(hits):
            yield "hits: a document is listed twice"
        for hit in hits:
            site = self.site_numbers.get(hit.site)
            if site is None or abs(hit.inner_product) > 1 + SCORE_TOLERANCE or hit.score < hit.inner_product:
                yield f"hits: {hit} has an unknown site or an impossible score"
                continue
            if hit.text is not None and site != record.origin:
                yield f"P9: site number {record.origin} received the text of {hit.site}/{hit.id}"
            times = record.send_time, record.receive_time
            if self._history.find_possible_contents(site, hit.id, *times) == {None}:
                yield f"P3: {hit.site}/{hit.id} was deleted or never written, but is a hit at {times}"


def check_version_order(
    send_times: NDArray[np.float64],
    receive_times: NDArray[np.float64],
    versions: NDArray[np.int64],
    initial_version: int,
) -> Iterator[str]:
    """No response may name an older version than one that was received before its request was sent."""
    order = np.argsort(receive_times)
    newest_seen = np.maximum.accumulate(np.append(initial_version, versions[order]))
    floors = newest_seen[np.searchsorted(receive_times[order], send_times)]
    for index in np.flatnonzero(versions < floors):
        yield f"P5: version={versions[index]} at {send_times[index]:.3f}, after version={floors[index]}"


def check_searchability(writes: Iterable[WriteRecord]) -> Iterator[str]:
    for write in writes:
        if write.searchable_time == NEVER:
            yield f"P2: {write.id} of site number {write.site} is no hit after {SEARCHABLE_WITHIN_S} s"


def check_model_list(before: Mapping[str, Any], after: Mapping[str, Any]) -> Iterator[str]:
    """`before` and `after` are replies of GET /v1/models."""
    digests = {model["version"]: model["sha256"] for model in after["models"]}
    for model in before["models"]:
        if digests.get(model["version"]) != model["sha256"]:
            yield f"P6: version={model['version']} no longer has sha256={model['sha256']}"


def check_round(outcome: Mapping[str, Any]) -> Iterator[str]:
    if len(set(outcome["contributors"])) != len(outcome["contributors"]):
        yield f"P7: round={outcome['round']} has contributors={outcome['contributors']}"


def check_status(status: Mapping[str, Any]) -> Iterator[str]:
    if len(status["index_versions"]) > 2:
        yield f"P10: {status['site']} holds index_versions={status['index_versions']}"
