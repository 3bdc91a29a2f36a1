"""Samples of each site's progress, and the times at which its nodes finished a migration's phases."""

import time
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import msgspec
from msgspec import Struct

from benchmarks.api import ClusterApi

PROGRESS_FILE_NAME = "progress"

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
            yield from map(create_sample, filter(None, pool.map(api.poll_status, api.cluster.sites)))
            time.sleep(_SAMPLE_INTERVAL_S)


def create_sample(status: dict[str, Any]) -> ProgressSample:
    ready_versions = [build["version"] for build in status["builds"] if build["ready"]]
    embedded_versions = {node["name"]: _list_embedded_versions(node) for node in status["nodes"]}
    return ProgressSample(round(time.time(), 1), status["site"], ready_versions, embedded_versions)


def read_samples(run_directory: Path) -> list[ProgressSample]:
    """Read the complete lines of the progress file, if there is one."""
    path = run_directory / PROGRESS_FILE_NAME
    content = path.read_bytes().rpartition(b"\n")[0] if path.exists() else b""
    return msgspec.json.Decoder(ProgressSample).decode_lines(content)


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


def find_embedding_end(
    samples: Iterable[ProgressSample], version: int, start_time: float, end_time: float
) -> float | None:
    """Return the time from which fewer than half of the sampled sites embed `version`."""
    site_samples = defaultdict(list)
    for sample in sorted(samples, key=lambda each: each.time):
        if start_time <= sample.time <= end_time:
            site_samples[sample.site].append(sample)
    ends = sorted(_estimate_site_end(each, version, start_time, end_time) for each in site_samples.values())
    return ends[len(ends) // 2] if ends else None


def _estimate_site_end(
    samples: Sequence[ProgressSample], version: int, start_time: float, end_time: float
) -> float:
    """A site embeds until its last node has every vector, which happens between two samples.

    A node that never lists a version holds no replica, or is down.
    """
    pending_nodes = {
        node for each in samples for node, versions in each.embedded_versions.items() if versions
    }
    previous_time = start_time
    for sample in samples:
        pending_nodes -= {node for node, versions in sample.embedded_versions.items() if version in versions}
        if not pending_nodes:
            return (previous_time + sample.time) / 2
        previous_time = sample.time
    return (previous_time + end_time) / 2
