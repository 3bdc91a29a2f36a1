"""Measures what scores reveal about a document's vector, and what each countermeasure gains and costs.

It runs on synthetic vectors in this process alone. Usage: python -m benchmarks.vector_recovery
"""

import argparse

import numpy as np
from numpy.typing import NDArray

DIMENSION = 128
K = 10
DOCUMENTS_PER_TOPIC = 500
TARGET_COUNT = 200
SCORE_STEPS = (0, 0.01, 0.02, 0.1, 0.25)
PROBE_COUNTS = (32, 64, 128, 512)
_QUERIES_PER_BLOCK = 200

Vectors = NDArray[np.float32]


def normalize_rows(rows: NDArray[np.floating]) -> Vectors:
    return np.asarray(rows / np.linalg.norm(rows, axis=-1, keepdims=True), np.float32)


def perturb_rows(rows: Vectors, generator: np.random.Generator) -> Vectors:
    """Return unit vectors whose cosine with `rows` is about 0.7."""
    return normalize_rows(rows + normalize_rows(generator.standard_normal(rows.shape)))


def round_scores(scores: Vectors, step: float) -> Vectors:
    return np.asarray(np.round(scores / step) * step, np.float32) if step else scores


def measure_recovery(queries: Vectors, targets: Vectors, step: float) -> float:
    """Return the mean cosine between `targets` and their least-squares estimates from rounded scores."""
    estimates = np.linalg.lstsq(queries, round_scores(queries @ targets.T, step), rcond=step or None)[0].T
    return float((normalize_rows(estimates) * targets).sum(axis=1).mean())


def search_documents(queries: Vectors, documents: Vectors, step: float = 0) -> NDArray[np.intp]:
    blocks = np.array_split(queries, -(-len(queries) // _QUERIES_PER_BLOCK))
    return np.vstack(
        [np.argpartition(round_scores(block @ documents.T, step), -K)[:, -K:].copy() for block in blocks]
    )


def report_rounding(queries: Vectors, documents: Vectors, generator: np.random.Generator) -> None:
    """The probes are orthonormal bases. A filter or a required term keeps the target among the hits."""
    shape = (max(PROBE_COUNTS) // DIMENSION, DIMENSION, DIMENSION)
    probes = np.linalg.qr(generator.standard_normal(shape)).Q.reshape(-1, DIMENSION).astype(np.float32)
    exact_hits = search_documents(queries, documents)
    print(f"score step | cosine after {PROBE_COUNTS} chosen queries | recall@{K} of a merge by such scores")
    for step in SCORE_STEPS:
        cosines = [measure_recovery(probes[:count], documents[:TARGET_COUNT], step) for count in PROBE_COUNTS]
        is_found = search_documents(queries, documents, step)[:, :, None] == exact_hits[:, None, :]
        print(step, *(f"{cosine:.4f}" for cosine in cosines), f"{is_found.any(axis=1).mean():.3f}", sep=" | ")


def report_ordinary_traffic(queries: Vectors, documents: Vectors) -> None:
    """An alert would count how often one document is returned to one member."""
    hits = search_documents(queries, documents)
    for query_count in (len(queries) // 100, len(queries) // 10, len(queries)):
        hit_counts = np.bincount(hits[:query_count].ravel())
        alert_counts = {limit: int((hit_counts >= limit).sum()) for limit in PROBE_COUNTS}
        print(f"documents by number of returns, after {query_count} ordinary queries: {alert_counts}")
    cosines = [
        measure_recovery(queries[(hits == target).any(axis=1)], documents[[target]], 0)
        for target in np.argsort(hit_counts)[-TARGET_COUNT:]
    ]
    print(f"cosine from those queries, {TARGET_COUNT} most returned documents: {np.mean(cosines):.3f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--documents", type=int, default=100_000)
    parser.add_argument("--queries", type=int, default=180_000, help="one minute at 3,000 queries/s")
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()

    generator = np.random.default_rng(arguments.seed)
    topic_count = -(-arguments.documents // DOCUMENTS_PER_TOPIC)
    topics = normalize_rows(generator.standard_normal((topic_count, DIMENSION)))
    documents = perturb_rows(generator.choice(topics, arguments.documents), generator)
    queries = perturb_rows(generator.choice(documents, arguments.queries), generator)
    report_rounding(queries[:1000], documents, generator)
    report_ordinary_traffic(queries, documents)


if __name__ == "__main__":
    main()
