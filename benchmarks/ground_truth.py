"""Exact search over the bulk-loaded documents, regenerated and encoded in float32 block by block."""

import functools
import hashlib
from collections.abc import Sequence
from pathlib import Path

import msgspec
import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from benchmarks.api import get_weights_path
from benchmarks.cluster import BenchmarkError
from benchmarks.parallel import WHOLE_SITE, Part, create_process_pool
from benchmarks.profiles import Dataset
from tenbridge import load_encoder
from tenbridge.encoder.base import Encoder
from tenbridge.protocol.api import DEFAULT_RANKING, Ranking

TOP_COUNT = 100
REQUEST_FILE_NAME = "truth-request.json"

_DIGEST_LENGTH = 16
_BLOCK_DOCUMENTS = 4_096
_TASK_DOCUMENTS = 16 * _BLOCK_DOCUMENTS

Scores = NDArray[np.float32]


class TruthRequest(Struct, frozen=True, kw_only=True):
    """Query `i` is `texts[i]` under `versions[i]`.

    `excluded_indices` lists, for each site, the documents that a run wrote to. The driver scores those.
    """

    dataset: Dataset
    texts: list[str]
    versions: list[int]
    excluded_indices: list[list[int]]
    ranking: Ranking = DEFAULT_RANKING


class QueryScorer:
    """The exact scores of some queries under one model version and ranking."""

    def __init__(self, encoder: Encoder, queries: Sequence[str], ranking: Ranking) -> None:
        self._encoder = encoder
        self._queries = queries
        self._vectors = encoder.encode_queries(queries)
        self._lexical = encoder.lexical if ranking == "hybrid" else None

    def score_texts(self, texts: Sequence[str]) -> Scores:
        """Return one row per query."""
        scores = self._vectors @ self._encoder.encode_documents(texts).T
        if self._lexical is not None:
            scores += self._lexical.score_texts(self._queries, texts)
        return scores


@functools.cache
def get_encoder(directory: Path, version: int):
    return load_encoder(get_weights_path(directory, version))


def compute_request_digest(request: TruthRequest, directory: Path) -> str:
    """Identify `request` and its weights in `directory`. The name of every truth file holds the digest."""
    digest = hashlib.sha256(msgspec.json.encode(request))
    for version in sorted(set(request.versions)):
        digest.update(get_weights_path(directory, version).read_bytes())
    return digest.hexdigest()[:_DIGEST_LENGTH]


def check_truth_files(directory: Path, digest: str) -> None:
    """Raise BenchmarkError if `directory` holds a truth file of another request."""
    paths = set(directory.glob("truth-*.npy")) - set(directory.glob(f"truth-{digest}-*.npy"))
    if paths:
        raise BenchmarkError(
            f"{min(paths)} does not answer this run's request with digest={digest} "
            f"(mismatched_file_count={len(paths)}); remove such files, or compute them again from "
            f"{directory / REQUEST_FILE_NAME}. A later run's writes also change the request."
        )


def get_truth_path(directory: Path, digest: str, site: int, part: Part) -> Path:
    return directory / f"truth-{digest}-{site}-{part.number}-of-{part.total}.npy"


def find_truth_paths(directory: Path, digest: str, site: int) -> list[Path]:
    """The files that together cover `site`; empty if a part is missing."""
    for first_path in directory.glob(f"truth-{digest}-{site}-1-of-*.npy"):
        total = int(first_path.stem.rpartition("-")[2])
        paths = [get_truth_path(directory, digest, site, Part(index + 1, total)) for index in range(total)]
        if all(path.exists() for path in paths):
            return paths
    return []


def select_top_scores(blocks: Sequence[Scores]) -> Scores:
    """The `TOP_COUNT` highest scores of each row over all `blocks`, descending and padded with -inf."""
    padding = np.full((len(blocks[0]), TOP_COUNT), -np.inf, np.float32)
    scores = np.partition(np.hstack([padding, *blocks]), -TOP_COUNT, axis=1)[:, -TOP_COUNT:]
    return np.sort(scores, axis=1)[:, ::-1]


def write_ground_truth(
    request: TruthRequest, directory: Path, sites: Sequence[int], process_count: int, part: Part = WHOLE_SITE
) -> None:
    """Save the top scores of each of `sites` in `directory`, which must hold the weights."""
    digest = compute_request_digest(request, directory)
    with create_process_pool(process_count) as pool:
        futures = {}
        for site in sites:
            indices = part.select_indices(range(request.dataset.site_sizes[site]))
            futures[site] = [
                pool.submit(_score_documents, request, directory, site, indices[start:][:_TASK_DOCUMENTS])
                for start in range(0, len(indices), _TASK_DOCUMENTS)
            ]
        for site in sites:
            scores = select_top_scores([future.result() for future in futures.pop(site)])
            np.save(get_truth_path(directory, digest, site, part), scores)


def _score_documents(request: TruthRequest, directory: Path, site: int, documents: range) -> Scores:
    corpus = request.dataset.get_corpus()
    indices = np.setdiff1d(np.arange(documents.start, documents.stop), request.excluded_indices[site])
    searches = []
    for version in set(request.versions):
        encoder, rows = get_encoder(directory, version), np.flatnonzero(np.equal(request.versions, version))
        searches.append((rows, QueryScorer(encoder, [request.texts[row] for row in rows], request.ranking)))
    top_scores = np.full((len(request.texts), TOP_COUNT), -np.inf, np.float32)
    for start in range(0, len(indices), _BLOCK_DOCUMENTS):
        texts = corpus.generate_texts(site, indices[start : start + _BLOCK_DOCUMENTS])
        for rows, scorer in searches:
            top_scores[rows] = select_top_scores([top_scores[rows], scorer.score_texts(texts)])
    return top_scores
