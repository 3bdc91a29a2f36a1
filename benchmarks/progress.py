"""Samples of each site's progress, and the times at which its nodes finished a migration's phases."""

import time
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from msgspec import Struct

from benchmarks.api import ClusterApi

_SAMPLE_INTERVAL_S = 4


class ProgressSample(Struct, array_like=True):
    """`embedded_versions` holds, by node, the versions for which all its replicas have every vector."""

    time: float
    site: str
    ready_versions: list[int]
    embedded_versions: dict[str, list[int]]


def sample_progress(api: ClusterApi, duration_s: float) -> Iterator[ProgressSample]:
    deadline = time.monotonic() + duration_s
    with ThreadPoolExecutor(len(api.cluster.sites)) as pool:
        while time.monotonic() < deadline:
            for status in filter(None, pool.map(api.poll_status, api.cluster.sites)):
                ready_versions = [build["version"] for build in status["builds"] if build["ready"]]
                embedded_versions = {node["name"]: _list_embedded_versions(node) for node in status["nodes"]}
                yield ProgressSample(round(time.time(), 1), status["site"], ready_versions, embedded_versions)
            time.sleep(_SAMPLE_INTERVAL_S)


def _list_embedded_versions(node: dict[str, Any]) -> list[int]:
    counts = [replica["missing_vector_counts"] for replica in node["replicas"]]
    versions = counts[0] if counts else ()
    return [int(version) for version in versions if all(each.get(version) == 0 for each in counts)]


def find_finish_times(samples: Iterable[ProgressSample], version: int) -> dict[str, dict[str, float]]:
    """Return, by phase and then by node or site, the first sample's time that shows `version` complete."""
    embedding: dict[str, float] = {}
    indexing: dict[str, float] = {}
    for sample in samples:
        if version in sample.ready_versions:
            indexing.setdefault(sample.site, sample.time)
        for node, versions in sample.embedded_versions.items():
            if version in versions:
                embedding.setdefault(node, sample.time)
    return {"embedding, by node": embedding, "indexing, by site": indexing}
