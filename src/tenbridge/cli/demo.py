"""`tenbridge demo`: runs a small consortium and checks everything that it shows."""

import signal
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from itertools import cycle
from pathlib import Path

from tenbridge.cli.demo_data import PATTERNS, create_site_data
from tenbridge.cli.output import print_text
from tenbridge.cli.search import print_search_response
from tenbridge.client import Client, CoordinatorClient
from tenbridge.cluster.launcher import Launcher
from tenbridge.cluster.state import STATE_FILE, ClusterState
from tenbridge.encoder.loading import load_encoder
from tenbridge.errors import TenbridgeError
from tenbridge.protocol.api import DocumentLine, SearchResponse

_SITE_COUNT = 4
_TOPOLOGY = {"sites": _SITE_COUNT, "shards": 2}
_SETTINGS = {"min_coverage": 0.75}
_STAGE_TIMEOUT_S = 150
# All processes share this machine, which may have only two cores.
_SEARCH_TIMEOUT_MS = 10_000
_SEARCH_INTERVAL_S = 0.02
_LOAD_AFTER_CUTOVER_S = 1.5
_SCORE_TOLERANCE = 0.01
_QUERY = PATTERNS[0].findings[0]


class DemoCheckError(TenbridgeError):
    code = "demo_check_failed"


def run_demo() -> None:
    start_time = time.monotonic()
    with tempfile.TemporaryDirectory(prefix="tenbridge-demo-") as directory, ExitStack() as clients:
        launcher = Launcher(Path(directory))
        try:
            print_text(f"1. Starting {_SITE_COUNT} banks, each with 2 shards x 3 replicas, and a coordinator")
            state = launcher.start_cluster(_TOPOLOGY, _SETTINGS, _STAGE_TIMEOUT_S)
            print_text(f"{len(state.processes)} processes are running, connected by mutual TLS.")
            Demo(launcher, state, clients).run_stages()
        finally:
            # A second Ctrl-C must not leave processes behind.
            for signal_number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
                signal.signal(signal_number, signal.SIG_IGN)
            if (launcher.directory / STATE_FILE).exists():
                launcher.stop_processes(grace_period_s=0)
    print_text(f"\nAll checks passed in {time.monotonic() - start_time:.0f} s. All processes have stopped.")


class Demo:
    def __init__(self, launcher: Launcher, state: ClusterState, clients: ExitStack) -> None:
        self._launcher = launcher
        self._state = state
        self._documents: dict[tuple[str, str], DocumentLine] = {}
        # Searches are not retried, so that the client hides no failure.
        self._analysts = [
            clients.enter_context(
                Client(site.gateway_urls, site.tokens["analyst"], state.ca_file, read_retry_timeout_s=0)
            )
            for site in state.sites
        ]
        self._loaders = [
            clients.enter_context(Client(site.gateway_urls, site.tokens["loader"], state.ca_file))
            for site in state.sites
        ]
        self._coordinator = clients.enter_context(
            CoordinatorClient(state.coordinator.urls, state.coordinator.token, state.ca_file)
        )

    def run_stages(self) -> None:
        stages = {
            "Loading each bank's synthetic case files and training pairs": self._load_data,
            f"Searching all banks from site-00 for {_QUERY!r}": self._search_across_sites,
            "Training a round and cutting over, while all gateways serve searches": self._train_under_load,
            "Killing one replica of every shard of site-01": self._kill_replica,
            "Stopping all of site-03": self._stop_site,
        }
        for number, (title, run_stage) in enumerate(stages.items(), start=2):
            print_text(f"\n{number}. {title}")
            run_stage()

    def _load_data(self) -> None:
        for index, (site, loader) in enumerate(zip(self._state.sites, self._loaders, strict=True)):
            data = create_site_data(index, _SITE_COUNT)
            saved_counts = (
                loader.put_documents(data.documents).acknowledged,
                loader.put_training_pairs(data.training_pairs).acknowledged,
            )
            expected_counts = (len(data.documents), len(data.training_pairs))
            _check_condition(
                saved_counts == expected_counts, f"saved_counts={saved_counts}, expected {expected_counts}"
            )
            self._documents |= {(site.name, document.id): document for document in data.documents}
            print_text(f"{site.name}: {saved_counts[0]} case files, {saved_counts[1]} training pairs")

    def _search_across_sites(self) -> None:
        response = self._run_search(_QUERY)
        print_search_response(response)
        sites = {hit.site for hit in response.hits}
        _check_condition(
            len(sites) > 1 and not response.missing_sites, f"the hits come only from sites={sites}"
        )
        sites_with_text = {hit.site for hit in response.hits if hit.text is not None}
        _check_condition(sites_with_text <= {"site-00"}, f"hits of sites={sites_with_text} carry text")
        print_text("Other banks return only ids, scores and matched words. Their text stays with them.")

    def _train_under_load(self) -> None:
        precision_before = self._measure_precision()
        stop_event = threading.Event()
        with ThreadPoolExecutor(1) as executor:
            load = executor.submit(self._search_continuously, stop_event)
            try:
                version = self._run_round()
                time.sleep(_LOAD_AFTER_CUTOVER_S)
            finally:
                stop_event.set()
        responses = [*load.result(), self._run_search(_QUERY)]
        versions = [response.model_version for response in responses]
        _check_condition(versions == sorted(versions), "the model version went backward")
        _check_condition(versions[0] < versions[-1] == version, f"the searches saw versions={set(versions)}")
        self._check_scores(responses)
        counts = ", ".join(f"{count} under version {number}" for number, count in Counter(versions).items())
        print_text(f"{len(responses)} searches and no error: {counts}. The version never went backward.")
        print_text("Every score matches a recomputation with the weights of the version that its list names.")
        precision_after = self._measure_precision()
        print_text(
            f"Precision@10 for analysts' terms, such as {PATTERNS[0].analyst_query!r}, which no case file "
            f"contains: {precision_before:.2f} before the round, {precision_after:.2f} after it."
        )
        _check_condition(precision_after > precision_before, "the round did not improve the precision")

    def _run_round(self) -> int:
        info = self._coordinator.wait_for_round(self._coordinator.start_round(), _STAGE_TIMEOUT_S)
        if info.model_version is None:
            raise DemoCheckError(f"round={info.round} failed: {info.failure_reason}")
        print_text(
            f"Round {info.round} committed version {info.model_version} from {', '.join(info.contributors)}."
        )
        self._coordinator.wait_for_version(info.model_version, _STAGE_TIMEOUT_S)
        print_text(f"Every bank has re-embedded its case files. Version {info.model_version} is active.")
        return info.model_version

    def _kill_replica(self) -> None:
        expected = self._run_search(_QUERY, k=50)
        self._launcher.stop_processes(["site-01-node-0"], grace_period_s=0)
        for _ in range(20):
            response = self._run_search(_QUERY, k=50)
            _check_condition(not response.missing_sites, f"missing_sites={response.missing_sites}")
            _check_condition(_list_hits(response) == _list_hits(expected), "the hits changed after the kill")
        print_text("site-01-node-0 got SIGKILL. 20 searches returned the same 50 hits, from all banks.")
        text = "counterfeit gold certificates pledged as collateral"
        self._loaders[1].put_document("case-new", text)
        self._loaders[1].get_document("case-new")
        self._loaders[1].delete_document("case-new")
        _check_condition(
            ("site-01", "case-new") not in _list_hits(self._run_search(text)), "a deleted case was returned"
        )
        print_text("site-01 still saves and deletes case files.")

    def _stop_site(self) -> None:
        names = [process.name for process in self._state.processes if process.site == "site-03"]
        self._launcher.stop_processes(names, grace_period_s=0)
        response = self._run_search(_QUERY, k=5)
        print_search_response(response)
        missing_sites = [missing.site for missing in response.missing_sites]
        _check_condition(missing_sites == ["site-03"], f"missing_sites={missing_sites}, expected site-03")

    def _run_search(self, query: str, k: int = 8) -> SearchResponse:
        return self._analysts[0].search(query, k, timeout_ms=_SEARCH_TIMEOUT_MS)

    def _search_continuously(self, stop_event: threading.Event) -> list[SearchResponse]:
        responses = []
        for analyst in cycle(self._analysts):
            responses.append(analyst.search(_QUERY, timeout_ms=_SEARCH_TIMEOUT_MS))
            if stop_event.wait(_SEARCH_INTERVAL_S):
                break
        return responses

    def _measure_precision(self) -> float:
        relevance = [
            self._documents[hit.site, hit.id].metadata == {"pattern": pattern.name}
            for pattern in PATTERNS
            for hit in self._run_search(pattern.analyst_query, k=10).hits
        ]
        return sum(relevance) / (10 * len(PATTERNS))

    def _check_scores(self, responses: list[SearchResponse]) -> None:
        for version in {response.model_version for response in responses}:
            weights_file = self._launcher.directory / f"version-{version}.safetensors"
            weights_file.write_bytes(self._coordinator.download_weights(version))
            encoder = load_encoder(weights_file)
            hits = [
                hit for response in responses if response.model_version == version for hit in response.hits
            ]
            texts = [self._documents[hit.site, hit.id].text or "" for hit in hits]
            for hit, score in zip(hits, encoder.score_documents(_QUERY, texts), strict=True):
                is_close = abs(hit.score - score) <= _SCORE_TOLERANCE
                _check_condition(
                    is_close, f"id={hit.id} has score={hit.score}, expected {score} under version={version}"
                )


def _list_hits(response: SearchResponse) -> list[tuple[str, str]]:
    return [(hit.site, hit.id) for hit in response.hits]


def _check_condition(condition: bool, failure: str) -> None:
    if not condition:
        raise DemoCheckError(f"check failed: {failure}")
