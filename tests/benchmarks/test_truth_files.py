"""`python -m benchmarks.remote report` accepts only the truth files of its own run."""

import subprocess
import sys
from pathlib import Path

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.api import get_weights_path
from benchmarks.corpus import QueryGenerator, format_document_id, get_corpus
from benchmarks.ground_truth import (
    TOP_COUNT,
    TruthRequest,
    compute_request_digest,
    get_encoder,
    get_truth_path,
)
from benchmarks.measurement import WINDOW_FILE_NAME, Window
from benchmarks.parallel import WHOLE_SITE
from benchmarks.profiles import Dataset, RunOptions
from benchmarks.records import Coverage, Hit, SearchRecord, SearchResponse
from benchmarks.report import REPORT_FILE_NAME
from tenbridge.config import Settings
from tenbridge.encoder.loading import create_initial_model

DATASET = Dataset(site_count=1, document_count=1_000, training_pairs_per_site=1, round_count=0)
QUERY = QueryGenerator(get_corpus(DATASET.seed), DATASET.site_sizes, seed=1).generate_queries(1)[0]
REQUEST = TruthRequest(
    dataset=DATASET, texts=[QUERY.text], versions=[1], excluded_indices=[[]], ranking="dense"
)


@pytest.fixture
def run_directory(tmp_path):
    """A recorded run of one search, whose truth request is `REQUEST`."""
    window = Window(
        dataset=DATASET,
        options=RunOptions(rate=1, ranking="dense"),
        site_names=["a"],
        initial_version=1,
        start_time=0,
        duration_s=1,
    )
    directory = tmp_path / "0001"
    directory.mkdir()
    (directory / WINDOW_FILE_NAME).write_bytes(msgspec.json.encode(window))
    get_weights_path(directory, 1).write_bytes(create_initial_model(Settings(encoder_buckets=2_048)))
    encoder, texts = get_encoder(directory, 1), get_corpus(DATASET.seed).generate_texts(0, range(QUERY.k))
    scores = encoder.encode_documents(texts) @ encoder.encode_queries([QUERY.text])[0]
    hits = [Hit("a", format_document_id(index), float(scores[index])) for index in np.argsort(-scores)]
    body = msgspec.json.encode(SearchResponse(1, hits, Coverage(1, 1, 1), []))
    record = SearchRecord(QUERY, 0, 0, 0, 0.01, 200, body)
    (directory / "searches-0").write_bytes(msgspec.msgpack.encode([record]))
    return directory


def report_with_truth(directory, digest):
    np.save(get_truth_path(directory, digest, 0, WHOLE_SITE), np.ones((1, TOP_COUNT), np.float32))
    return subprocess.run(
        [sys.executable, "-m", "benchmarks.remote", "report", f"--run-directory={directory}", "--jobs=1"],
        cwd=Path(__file__).parents[2],
        capture_output=True,
        text=True,
    )


def test_truth_of_the_own_request_is_accepted(run_directory):
    result = report_with_truth(run_directory, compute_request_digest(REQUEST, run_directory))
    assert result.returncode == 0, result.stderr
    assert (run_directory / REPORT_FILE_NAME).exists()


def test_truth_of_another_request_is_refused_and_the_run_is_kept(run_directory):
    digest = compute_request_digest(replace(REQUEST, texts=["another query"]), run_directory)
    result = report_with_truth(run_directory, digest)
    assert result.returncode == 1
    assert f"truth-{digest}-0-1-of-1.npy does not answer this run's request" in result.stderr
    assert not (run_directory / REPORT_FILE_NAME).exists()
    assert (run_directory / "searches-0").exists()


def test_digest_depends_on_the_written_documents_and_the_weights(run_directory):
    digests = {
        compute_request_digest(request, run_directory)
        for request in (REQUEST, replace(REQUEST, excluded_indices=[[7]]))
    }
    get_weights_path(run_directory, 1).write_bytes(b"the weights of another cluster")
    assert len(digests | {compute_request_digest(REQUEST, run_directory)}) == 3
