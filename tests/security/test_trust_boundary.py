"""Searches all decrypted traffic of ingest, search, training and cutover for planted canaries.

Each search has a control: the same bytes must be found where they belong, such as in a site's own traffic.
"""

import contextlib
import os
import random
import re
import string
import zlib
from pathlib import Path
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from tenbridge import Client, load_encoder
from tenbridge.config import OPERATOR
from tenbridge.errors import InvalidRequestError, NotFoundError
from tenbridge.protocol.training import READ_MASKED_UPDATE
from tenbridge.training.payload import PayloadLayout
from tenbridge.training.statistics import create_layouts
from tenbridge.transport.frames import REPLY, FrameParser
from tests.security.support import open_http_client
from tests.support import LocalCluster

DOCUMENTS_PER_SITE = 40
TIMEOUT_MS = 30_000
VECTOR_WINDOW_BYTES = 16
ACCOUNT_NUMBER = "4417123456789113"
USER_NAME = "canaryusername"


def create_text(generator, prefix, word_count):
    words = ("".join(generator.choices(string.ascii_lowercase, k=7)) for _ in range(word_count))
    return " ".join([prefix, *words])


def run_workload(cluster, directory):
    """Return the texts, both model versions, and every error, metric and foreign hit that users saw."""
    generator = random.Random(5)
    run = SimpleNamespace(texts=[], pairs=[], queries=[], encoders=[], outputs=[])
    for site in cluster.site_names:
        texts = [create_text(generator, "canarydocument", 12) for _ in range(DOCUMENTS_PER_SITE)]
        pairs = [(f"canarypair {text.split()[1]}", text) for text in texts]
        loader = cluster.create_client(site, "loader")
        documents = [
            {
                "id": f"case-{index}",
                "text": text,
                "metadata": {"customer": "canarymetadata", "branch": "canaryreleased"},
            }
            for index, text in enumerate(texts)
        ]
        invalid_documents = [{"id": "", "text": texts[0]}, {"id": "long", "text": texts[0] * 10_000}]
        errors = loader.put_documents(documents + invalid_documents).errors
        assert len(errors) == 2
        run.outputs.append(repr(errors))
        loader.put_training_pairs(
            {"query": query, "document_id": f"case-{index}"} for index, (query, _) in enumerate(pairs)
        )
        run.texts += texts
        run.pairs += pairs

    cluster.create_client("site-00", "admin").change_policy(released_fields=["branch"])
    state = cluster.state
    secrets = [
        cluster.create_client(site, "admin").create_token(USER_NAME, "analyst").secret
        for site in cluster.site_names
    ]

    def search_everywhere():
        for site, secret in zip(state.sites, secrets, strict=True):
            query = create_text(generator, f"canaryquery {ACCOUNT_NUMBER}", 3)
            run.queries.append(query)
            with Client(site.gateway_urls, secret, state.ca_file) as analyst:
                for exact in (False, True):
                    hits = analyst.search(
                        query, 100, exact=exact, purpose="canarypurpose", timeout_ms=TIMEOUT_MS
                    ).hits
                    assert {hit.site for hit in hits} == set(cluster.site_names)
                    run.outputs.append(repr([hit for hit in hits if hit.site != site.name]))
                assert analyst.search(query, terms=["canarydocument"], timeout_ms=TIMEOUT_MS).hits
                assert analyst.list_access_requests().missing_sites == []
                for owner in cluster.site_names:
                    with pytest.raises(NotFoundError):
                        analyst.get_access_request(f"{owner}.0.{'0' * 32}")
                with pytest.raises(InvalidRequestError) as refusal:
                    analyst.search(query * 1_000)
                run.outputs.append(repr(refusal.value))

    search_everywhere()
    coordinator = cluster.create_coordinator_client()
    outcome = coordinator.wait_for_round(coordinator.start_round())
    assert (outcome.state, len(outcome.contributors)) == ("committed", 3)
    search_everywhere()
    coordinator.wait_for_version(outcome.model_version)
    search_everywhere()
    for version in (1, outcome.model_version):
        path = directory / f"{version}.safetensors"
        path.write_bytes(coordinator.download_weights(version))
        run.encoders.append(load_encoder(path))
    with open_http_client(cluster) as http:
        urls = [*state.coordinator.urls, *(site.gateway_urls[0] for site in state.sites)]
        run.outputs += [http.get(f"{url}/metrics").raise_for_status().text for url in urls]
    return run


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    directory, recordings = tmp_path_factory.mktemp("boundary"), tmp_path_factory.mktemp("recordings")
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PYTHONPATH", str(Path(__file__).with_name("recorder")), prepend=os.pathsep)
        patch.setenv("TRAFFIC_RECORDING_DIRECTORY", str(recordings))
        settings = {"encoder_buckets": 4096, "release_gate_tolerance": 1}
        with LocalCluster(directory / "cluster", settings, sites=3, shards=2) as cluster:
            run = run_workload(cluster, directory)
            cluster.terminate(*cluster.list_names())
    processes = cluster.state.processes
    organisations = {str(process.pid): process.site or OPERATOR for process in processes}
    run.streams = []
    for path in recordings.iterdir():
        pid, receiver, _ = path.name.split("_")
        run.streams.append((organisations[pid], receiver, path.read_bytes()))
    assert {(sender, receiver) for sender, receiver, _ in run.streams if sender != receiver} == {
        (sender, receiver)
        for sender in organisations.values()
        for receiver in organisations.values()
        if sender != receiver
    }
    run.external = b"".join(content for sender, receiver, content in run.streams if sender != receiver)
    run.internal = b"".join(content for sender, receiver, content in run.streams if sender == receiver)
    run.outputs += [cluster.read_log(process.name) for process in processes]
    run.outputs += [path.read_text("latin-1") for path in cluster.directory.rglob("*.audit")]
    return run


def contains_vector(traffic, vector, data_type):
    """Any of four windows is enough, so a last-digit difference in rounding hides nothing."""
    content = vector.astype(data_type).tobytes()
    offsets = range(0, len(content), len(content) // 4)
    return any(content[offset : offset + VECTOR_WINDOW_BYTES] in traffic for offset in offsets)


def measure_compression_ratio(content):
    return len(zlib.compress(content)) / len(content)


def test_no_text_or_user_name_crosses_a_site_boundary(run):
    words = {word for text in run.texts + run.queries for word in text.split()}
    letter_runs = b" ".join(set(re.findall(rb"[a-z]{7,}", run.external))).decode()
    for word in [*words, "canarypair", "canarymetadata", USER_NAME]:
        assert word not in letter_runs
    assert all(word in run.internal for word in (b"canarydocument", b"canarypair", b"canarymetadata"))
    assert ACCOUNT_NUMBER.encode() not in run.external
    assert "canarypurpose" in letter_runs
    assert "canaryreleased" in letter_runs


def test_query_vectors_cross_but_document_vectors_do_not(run):
    for encoder in run.encoders:
        for vector in encoder.encode_documents(run.texts):
            assert contains_vector(run.internal, vector, np.float16)
            assert not contains_vector(run.external, vector, np.float16)
            assert not contains_vector(run.external, vector, np.float32)
    assert contains_vector(run.external, run.encoders[0].encode_queries(run.queries)[0], np.float32)


def test_everything_large_that_a_site_sends_to_the_coordinator_is_masked(run):
    encoder = run.encoders[0]
    update = encoder.train(run.pairs[:DOCUMENTS_PER_SITE], seed=0)
    layout = PayloadLayout(3, encoder.statistics_size, len(update))
    statistics = encoder.count_statistics(run.texts[:DOCUMENTS_PER_SITE])
    plain_payload = layout.encode_contribution(update, statistics, np.random.default_rng(0))
    assert measure_compression_ratio(plain_payload.tobytes()) < 0.9

    for site in ("site-00", "site-01", "site-02"):
        chunks, other_sizes = [], []

        def classify_frame(
            kind, method_code, call_id, timeout_s, clock, body, chunks=chunks, sizes=other_sizes
        ):
            with contextlib.suppress(msgspec.DecodeError):
                if kind == REPLY:
                    return chunks.append(READ_MASKED_UPDATE.decode_reply(body).content)
            sizes.append(len(body))

        for sender, receiver, content in run.streams:
            if (sender, receiver) == (site, OPERATOR):
                FrameParser(classify_frame).feed_bytes(content)
        payload = b"".join(chunks)
        assert len(payload) >= sum(each.byte_count for each in create_layouts(encoder, 3).values())
        assert all(
            measure_compression_ratio(payload[start : start + 4096]) > 0.99
            for start in range(0, len(payload), 4096)
        )
        assert max(other_sizes) < 8192


def test_logs_errors_metrics_audit_files_and_foreign_hits_hold_no_text(run):
    output = "\n".join(run.outputs)
    assert "canarypurpose" in output
    for canary in ("canarydocument", "canaryquery", "canarypair", "canarymetadata", ACCOUNT_NUMBER):
        assert canary not in output
