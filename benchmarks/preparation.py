"""Preparation of a cluster: training data, federated rounds, then the bulk of the documents."""

import functools
import time
from collections.abc import Mapping
from pathlib import Path

import msgspec
from msgspec import Struct

from benchmarks.api import ClusterApi, wait_until
from benchmarks.cluster import BenchmarkError, Cluster
from benchmarks.corpus import format_document_id
from benchmarks.parallel import create_process_pool
from benchmarks.profiles import Dataset

_REQUEST_LINES = 5_000
_TASK_DOCUMENTS = 20_000
_TIMEOUT_S = 19_800
_HEALTH_TIMEOUT_S = 300
# For 2 s after a write, an index reports ready whatever the size of its tail.
_PAUSE_AFTER_LOAD_S = 3


class Preparation(Struct, kw_only=True):
    """The progress of a benchmark directory. A stage that was interrupted is repeated."""

    dataset: Dataset
    is_trained: bool = False
    is_loaded: bool = False
    load_documents_per_s: float | None = None


def read_preparation(directory: Path) -> Preparation | None:
    path = directory / "preparation.json"
    return msgspec.json.decode(path.read_bytes(), type=Preparation) if path.exists() else None


def prepare_cluster(
    api: ClusterApi, directory: Path, dataset: Dataset, process_count: int, load_bulk: bool
) -> None:
    """Run the stages that `directory` does not record as complete."""
    if len(api.cluster.sites) != dataset.site_count:
        raise BenchmarkError(f"the cluster has {len(api.cluster.sites)} sites, expected {dataset.site_count}")
    state = read_preparation(directory) or Preparation(dataset=dataset)
    state_file = directory / "preparation.json"
    if not state.is_trained:
        state_file.write_bytes(msgspec.json.encode(state))
        _train_model(api, dataset, process_count)
        state.is_trained = True
        state_file.write_bytes(msgspec.json.encode(state))
    if load_bulk and not state.is_loaded:
        ranges = {site: get_bulk_range(dataset, site) for site in range(dataset.site_count)}
        state.load_documents_per_s = load_documents(api.cluster, dataset, ranges, process_count)
        time.sleep(_PAUSE_AFTER_LOAD_S)
        state.is_loaded = True
        state_file.write_bytes(msgspec.json.encode(state))


def get_bulk_range(dataset: Dataset, site: int) -> range:
    return range(dataset.count_training_documents(site), dataset.site_sizes[site])


def load_documents(
    cluster: Cluster,
    dataset: Dataset,
    ranges: Mapping[int, range],
    process_count: int,
    with_metadata: bool = False,
) -> float:
    """Load the given document indices of each site, and return the documents acknowledged per second."""
    # Ordering by relative position keeps all sites busy until the end.
    tasks = sorted(
        (offset / len(indices), site, offset)
        for site, indices in ranges.items()
        for offset in range(0, len(indices), _TASK_DOCUMENTS)
    )
    document_count = sum(map(len, ranges.values()))
    start_time = time.monotonic()
    with create_process_pool(process_count) as pool:
        sites = [site for _, site, _ in tasks]
        blocks = [ranges[site][offset : offset + _TASK_DOCUMENTS] for _, site, offset in tasks]
        load_block = functools.partial(_load_block, cluster, dataset, with_metadata)
        for completed, _ in enumerate(pool.map(load_block, sites, blocks)):
            if completed % 50 == 49:
                print(f"loading: {completed / len(tasks):.0%} after {time.monotonic() - start_time:.0f} s")
    rate = document_count / (time.monotonic() - start_time)
    print(f"loaded {document_count:,} documents at {rate:,.0f} documents/s")
    return rate


def wait_until_settled(api: ClusterApi) -> int:
    """Wait until no rollout is running and every site is healthy and indexed. Return the active version."""
    wait_until(lambda: _find_pending_model(api), _TIMEOUT_S)
    version = api.get_models()["active_version"]
    for site in api.cluster.sites:

        def find_problem(site=site) -> str | None:
            status = api.get_status(site)
            return None if status["healthy"] and status["active_version"] == version else f"status={status}"

        def find_unfinished_build(site=site) -> str | None:
            builds = api.get_status(site).get("builds", [])
            return None if all(build["ready"] for build in builds) else f"{site.name} has builds={builds}"

        wait_until(find_unfinished_build, _TIMEOUT_S)
        wait_until(find_problem, _HEALTH_TIMEOUT_S)
    return version


def _find_pending_model(api: ClusterApi) -> str | None:
    models = api.get_models()
    active = models["active_version"]
    if active is None:
        return "active_version is null"
    for model in models["models"]:
        if model["version"] > active and model["state"] in ("committed", "building"):
            return f"version={model['version']} is {model['state']}"
    return None


def _load_block(cluster: Cluster, dataset: Dataset, with_metadata: bool, site: int, block: range) -> None:
    corpus = dataset.get_corpus()
    with ClusterApi(cluster) as api:
        for offset in range(0, len(block), _REQUEST_LINES):
            indices = block[offset : offset + _REQUEST_LINES]
            lines: list[dict[str, object]] = [
                {"id": format_document_id(index), "text": text}
                for index, text in zip(indices, corpus.generate_texts(site, indices), strict=True)
            ]
            if with_metadata:
                for line, metadata in zip(lines, corpus.generate_metadata(site, indices), strict=True):
                    line["metadata"] = metadata
            api.post_lines(cluster.sites[site], "/v1/documents", lines, indices.start // _REQUEST_LINES)


def _train_model(api: ClusterApi, dataset: Dataset, process_count: int) -> None:
    ranges = {site: range(dataset.count_training_documents(site)) for site in range(dataset.site_count)}
    load_documents(api.cluster, dataset, ranges, process_count)
    corpus = dataset.get_corpus()
    for site, indices in ranges.items():
        pairs = corpus.generate_training_pairs(site, len(indices), dataset.training_pairs_per_site)
        lines = [{"query": query, "document_id": format_document_id(index)} for query, index in pairs]
        for offset in range(0, len(lines), _REQUEST_LINES):
            batch = lines[offset : offset + _REQUEST_LINES]
            api.post_lines(api.cluster.sites[site], "/v1/training-pairs", batch)
    for _ in range(dataset.round_count):
        run_round(api)
    wait_until_settled(api)


def run_round(api: ClusterApi) -> None:
    start_time = time.monotonic()
    number = api.start_round()
    if number is None:
        raise BenchmarkError("another round is running; repeat the command when it has ended")
    wait_until(lambda: f"round={number}" if api.get_round(number)["state"] == "running" else None, _TIMEOUT_S)
    outcome = api.get_round(number)
    if outcome["state"] != "committed":
        raise BenchmarkError(f"round={number} did not commit: {outcome}")
    print(f"round {number}: version {outcome['model_version']} after {time.monotonic() - start_time:.1f} s")
