"""Training rounds and searches through a running cluster's public interface."""

import subprocess
import sys
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path

from benchmarks.quality.dataset import Dataset
from benchmarks.quality.partition import SiteData
from benchmarks.quality.scoring import CUTOFF, compute_ndcg
from tenbridge import Client, CoordinatorClient
from tenbridge.cluster.state import ClusterState, load_cluster_state
from tenbridge.protocol.api import Ranking

SEARCH_CONCURRENCY = 4
SEARCH_TIMEOUT_MS = 30_000


class QualityCluster:
    def __init__(self, state: ClusterState, clients: ExitStack) -> None:
        def create_clients(role: str) -> list[Client]:
            return [
                clients.enter_context(Client(site.gateway_urls, site.tokens[role], state.ca_file))
                for site in state.sites
            ]

        self._loaders = create_clients("loader")
        self._analysts = create_clients("analyst")
        access = state.coordinator
        self._coordinator = clients.enter_context(CoordinatorClient(access.urls, access.token, state.ca_file))
        self._active_version = 1

    def load_sites(self, sites: Sequence[SiteData]) -> None:
        for loader, site in zip(self._loaders, sites, strict=True):
            documents = ({"id": document_id, "text": text} for document_id, text in site.documents.items())
            pairs = ({"query": query, "document_id": document_id} for query, document_id in site.pairs)
            if errors := loader.put_documents(documents).errors + loader.put_training_pairs(pairs).errors:
                raise ValueError(f"{len(errors)} lines were rejected, first: {errors[0]}")

    def activate_model(self, content: bytes) -> None:
        self._wait_for_version(self._coordinator.publish_model(content))

    def run_round(self) -> str | None:
        """Return None once the round's model is active, or the reason why the previous model stays."""
        outcome = self._coordinator.wait_for_round(self._coordinator.start_round())
        models = {model.version: model for model in self._coordinator.list_models().models}
        if outcome.model_version is None:
            return f"failed: {outcome.failure_reason}"
        if reason := models[outcome.model_version].rejection_reason:
            return f"rejected: {reason}"
        self._wait_for_version(outcome.model_version)
        return None

    def evaluate_search(self, dataset: Dataset, ranking: Ranking = "dense") -> float:
        """Return the nDCG@10 of the test queries; by default, that of the encoder alone."""
        return compute_ndcg(dataset, self.rank_documents(dataset.list_test_queries(), ranking))

    def rank_documents(self, queries: Sequence[str], ranking: Ranking) -> list[list[str]]:
        """Return the ids of each query's hits. The searches go to all gateways in turn."""
        with ThreadPoolExecutor(SEARCH_CONCURRENCY) as executor:
            return list(executor.map(partial(self._search_ids, ranking), range(len(queries)), queries))

    def _search_ids(self, ranking: Ranking, query_index: int, query: str) -> list[str]:
        response = self._analysts[query_index % len(self._analysts)].search(
            query,
            CUTOFF,
            ranking=ranking,
            min_coverage=1,
            min_version=self._active_version,
            timeout_ms=SEARCH_TIMEOUT_MS,
        )
        return [hit.id for hit in response.hits]

    def _wait_for_version(self, version: int) -> None:
        self._active_version = self._coordinator.wait_for_version(version).version


@contextmanager
def start_cluster(directory: Path, options: Sequence[str]) -> Iterator[QualityCluster]:
    """Run `tenbridge cluster up` with `options`, and stop the cluster on exit."""
    _run_cluster_command("up", directory, *options)
    try:
        with ExitStack() as clients:
            yield QualityCluster(load_cluster_state(directory), clients)
    finally:
        _run_cluster_command("down", directory)


def _run_cluster_command(action: str, directory: Path, *options: str) -> None:
    executable = Path(sys.executable).with_name("tenbridge")
    command = [str(executable), "cluster", action, "--directory", str(directory), *options]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
