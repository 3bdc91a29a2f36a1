"""Data, HTTP calls without retries, background load and the score check of the process tests."""

import os
import random
import ssl
import tempfile
import threading
import time
from contextlib import contextmanager
from functools import cache
from itertools import count
from pathlib import Path
from typing import NamedTuple

import httpx
import pytest

from tenbridge import load_encoder
from tenbridge.cluster.organisation import CONFIG_FILE
from tenbridge.config import Consortium, load_config
from tenbridge.transport.network import Network
from tests.encoder.permutation import permute_model
from tests.support import LocalCluster, wait_until

SCORE_TOLERANCE = 0.01
# Generous, so that a busy machine slows a test down without failing it.
SEARCH_TIMEOUT_MS = 30_000

_WORDS = [f"{first}{second}" for first in ("wire", "card", "loan", "mule", "cash") for second in "abcdefghij"]
_permutation_seeds = count(1)


def create_text(seed):
    return " ".join(random.Random(seed).sample(_WORDS, 8))


def create_texts(prefix, document_count):
    """Map ids to texts. Each text depends only on its id."""
    return {f"{prefix}-{index}": create_text(f"{prefix}-{index}") for index in range(document_count)}


def put_texts(cluster, texts, site="site-00", **options):
    documents = [{"id": document_id, "text": text} for document_id, text in texts.items()]
    response = cluster.create_client(site, "loader").put_documents(documents, **options)
    assert (response.acknowledged, response.errors) == (len(texts), [])


def put_training_pairs(cluster, texts, site):
    pairs = [{"query": " ".join(text.split()[:3]), "document_id": key} for key, text in texts.items()]
    assert cluster.create_client(site, "loader").put_training_pairs(pairs).errors == []


def create_cluster(directory, settings=None, **topology):
    return LocalCluster(directory, {"encoder_buckets": 4096, **(settings or {})}, **{"shards": 2, **topology})


@contextmanager
def apply_patches(*names):
    """Processes that start within this context run the named functions of patches/sitecustomize.py."""
    with pytest.MonkeyPatch.context() as environment:
        environment.setenv("PYTHONPATH", str(Path(__file__).with_name("patches")), prepend=os.pathsep)
        environment.setenv("TEST_PATCHES", " ".join(names))
        yield


def restore_cluster(cluster):
    """Undo the faults of the previous test, and wait until no version is being built."""
    cluster.resume(*cluster.list_names())
    cluster.start()
    coordinator = cluster.create_coordinator_client()
    wait_until(lambda: (status := coordinator.get_status()).active_version and not status.building_version)
    cluster.wait_until_healthy()


def get_data_directory(cluster, name):
    return Path(cluster.get_process(name).data_directory)


def create_network(cluster, name, config_type):
    """Return an endpoint with the certificate of the process `name`. Call it in an event loop."""
    config = load_config(Path(cluster.get_process(name).kit_directory, CONFIG_FILE), config_type)
    return Network(config, load_config(config.consortium_file, Consortium))


def list_replica_nodes(client, shard):
    """Return the names of the shard's nodes, the leader first, once it has one."""

    def list_replicas():
        replicas = [
            (not replica.is_leader, node.name)
            for node in client.get_status().nodes
            for replica in node.replicas
            if replica.shard == shard
        ]
        return sorted(replicas) if not all(is_follower for is_follower, _ in replicas) else None

    return [name for _, name in wait_until(list_replicas)]


def count_embedded_rows(client):
    return sum(node.embedded_row_count for node in client.get_status().nodes)


def publish_permutation(coordinator):
    """Publish a new version whose vectors score near zero against those of any other; return its number."""
    return coordinator.publish_model(permute_model(coordinator.download_weights(1), next(_permutation_seeds)))


class Gateway:
    """Sends each request once. The SDK would hide faults by retrying and by sending `min_version`."""

    def __init__(self, cluster, site="site-00", index=0):
        state = cluster.state
        self._access = state.get_site(site)
        self._url = self._access.gateway_urls[index]
        self._context = ssl.create_default_context(cafile=state.ca_file)

    def send(self, method, path, role, body=None, key=None, timeout_s=60):
        headers = {"Authorization": f"Bearer {self._access.tokens[role]}"}
        if key is not None:
            headers["Idempotency-Key"] = key
        with httpx.Client(verify=self._context, trust_env=False, timeout=timeout_s) as client:
            content = {"content" if isinstance(body, bytes) else "json": body}
            return client.request(method, self._url + path, headers=headers, **content)

    def search(self, query, **fields):
        """Return the JSON body, which has `hits` or, for a refusal, `code`."""
        body = {"query": query, "timeout_ms": SEARCH_TIMEOUT_MS, **fields}
        return self.send("POST", "/v1/search", "analyst", body).json()


class Observation(NamedTuple):
    start_time: float
    end_time: float
    query: str
    body: dict


@contextmanager
def repeat_in_background(*functions, interval_s=0.02):
    """Call each function repeatedly in its own thread. The first exception is raised at the end."""
    stop_requested = threading.Event()
    errors = []

    def repeat_function(function):
        try:
            while not stop_requested.wait(interval_s):
                function()
        except Exception as error:
            errors.append(error)

    threads = [threading.Thread(target=repeat_function, args=(function,)) for function in functions]
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        stop_requested.set()
        for thread in threads:
            thread.join()
    if errors:
        raise errors[0]


@contextmanager
def run_searches(gateways, interval_s=0.02):
    """Search at every gateway in the background, and yield the growing list of observations."""
    observations = []

    def search_once(gateway):
        query = create_text(random.random())
        start_time = time.monotonic()
        body = gateway.search(query)
        observations.append(Observation(start_time, time.monotonic(), query, body))

    functions = [lambda gateway=gateway: search_once(gateway) for gateway in gateways]
    with repeat_in_background(*functions, interval_s=interval_s):
        yield observations


def wait_for_observations(observations, additional_count=10):
    expected_count = len(observations) + additional_count
    wait_until(lambda: len(observations) >= expected_count)


def list_refusals(observations):
    return [each.body for each in observations if "hits" not in each.body]


class ScoreChecker:
    """Recomputes scores from the published weights of the version that a response names."""

    def __init__(self, cluster):
        self._coordinator = cluster.create_coordinator_client()
        self.get_encoder = cache(self._download_encoder)

    def find_wrong_scores(self, query, body, get_text=create_text):
        """Return the hits whose score is wrong. `get_text` maps an id to its text."""
        encoder = self.get_encoder(body["model_version"])
        texts = [get_text(hit["id"]) for hit in body["hits"]]
        scores = encoder.score_documents(query, texts)
        pairs = zip(body["hits"], scores, strict=True)
        return [hit for hit, score in pairs if abs(hit["score"] - score) > SCORE_TOLERANCE]

    def check_observations(self, observations):
        assert list_refusals(observations) == []
        for each in observations:
            assert each.body["hits"]
            assert self.find_wrong_scores(each.query, each.body) == []

    def check_site(self, gateway, texts):
        """The cluster's only site must return exactly `texts`, at most 1,000, with the right scores."""
        query = create_text("query")
        body = wait_until(lambda: "hits" in (body := gateway.search(query, k=1000, exact=True)) and body)
        assert {hit["id"]: hit["text"] for hit in body["hits"]} == texts
        assert len(body["hits"]) == len(texts)
        assert self.find_wrong_scores(query, body, texts.__getitem__) == []
        return body["model_version"]

    def _download_encoder(self, version):
        with tempfile.NamedTemporaryFile() as file:
            file.write(self._coordinator.download_weights(version))
            file.flush()
            return load_encoder(file.name)


def check_each_node(cluster, texts):
    """Check the only site's answers with each node paused in turn, so that no replica stays unasked."""
    checker, gateway = ScoreChecker(cluster), Gateway(cluster)
    for name in cluster.list_names("node"):
        cluster.wait_until_healthy()
        cluster.pause(name)
        for _ in range(2):
            checker.check_site(gateway, texts)
        cluster.resume(name)
