"""Measures one site's recall under conditions that calibration did not see.

python -m benchmarks.index.robustness DATASET_DIRECTORY [--site 15]
"""

import argparse
import tempfile
import time
from pathlib import Path

import numpy as np

from benchmarks.index.dataset import Dataset
from benchmarks.index.sites import Site, compute_recalls, parse_vector_index, select_scores
from tenbridge.index.hits import select_hits

SAMPLE_COUNT = 512
FRESH_SEGMENT_ROWS, TAIL_ROWS = 4000, 256


def report_recall(name: str, site: Site, queries: np.ndarray, limit: int = 10) -> None:
    if len(queries) == 0:
        return
    limits = [limit] * len(queries)
    exact_scores = select_scores([site.search(queries, limits, exact=True)], limits)
    start_time = time.process_time()
    block = site.search(queries, limits)
    microseconds = (time.process_time() - start_time) / len(queries) * 1e6
    recall = compute_recalls(select_scores([block], limits), exact_scores, limit).mean()
    estimate = site.prepare_scan().estimate_seconds([limit]) * 1e6
    print(f"{name:32} recall@{limit:<4} {recall:.3f} {microseconds:8.0f} us, estimated {estimate:.0f}")


def report_row_recall(name: str, site: Site, queries: np.ndarray, rows: range) -> None:
    """Count only the exact top 10's members in `rows`, which a mean over all hits would hide."""
    limits = [10] * len(queries)
    results, exact_results = (
        select_hits([site.search(queries, limits, exact)], limits) for exact in (False, True)
    )
    is_found = [
        hit in hits
        for hits, exact_hits in zip(results, exact_results, strict=True)
        for hit in exact_hits
        if parse_vector_index(hit[1]) in rows
    ]
    print(f"{name:32} recall@10   {np.mean(is_found):.3f} of {len(is_found)} hits")


def select_isolated_documents(site: Site, vectors: np.ndarray) -> np.ndarray:
    """Return the 2% of the first 10,000 vectors whose 10th nearest neighbours are the most distant."""
    candidates = vectors[:10_000].astype(np.float32)
    limits = [10] * len(candidates)
    scores = np.array(select_scores([site.search(candidates, limits, exact=True)], limits))
    return candidates[np.argsort(scores[:, -1])[: len(candidates) // 50]]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dataset", type=Path)
    parser.add_argument("--site", type=int, default=0)
    options = parser.parse_args()
    dataset = Dataset(options.dataset)
    vectors, samples = dataset.load_vectors(options.site), dataset.load_sample_queries(options.site)
    short, long = dataset.queries[dataset.limits == 10], dataset.queries[dataset.limits > 10]
    random = np.random.default_rng(0)

    with tempfile.TemporaryDirectory() as directory:

        def build_site(name: str, site_vectors: np.ndarray, sample_count: int = SAMPLE_COUNT) -> Site:
            site = Site(Path(directory) / name, vectors.shape[1])
            site.add_vectors(site_vectors, samples[:sample_count])
            return site

        site = build_site("default", vectors)
        print(f"{len(vectors)} vectors, build {site.build_seconds / len(vectors) * 1e6:.1f} us per vector")
        for limit in (1, 10, 100, 1000):
            report_recall("short queries", site, short, limit)
        report_recall("the site's own queries", site, samples[SAMPLE_COUNT:])
        for limit in (10, 100):
            report_recall("long queries", site, long, limit)
        report_recall("documents as queries", site, vectors[:300].astype(np.float32))
        report_recall("documents on rare topics", site, select_isolated_documents(site, vectors))
        noise = random.standard_normal(short.shape, np.float32)
        report_recall("absent topics", site, noise / np.linalg.norm(noise, axis=1, keepdims=True))
        site.snapshots = {0: site.snapshots[0]}
        report_recall("one shard of eight", site, short)
        for share in (0.6, 0.2, 0.05, 0.01):
            site.set_liveness(random.random(len(vectors)) < share)
            report_recall(f"{share:.0%} live, at random", site, short)
        # A filter that correlates with content removes whole lists.
        projections = vectors.astype(np.float32) @ short[0]
        for share in (0.5, 0.05):
            site.set_liveness(projections <= np.quantile(projections, share))
            report_recall(f"{share:.0%} live, by content", site, short)

        for sample_count in (0, 20):
            site = build_site(f"samples-{sample_count}", vectors, sample_count)
            report_recall(f"{sample_count} sample queries", site, short)

        fresh_count = min(FRESH_SEGMENT_ROWS, len(vectors) // 8)
        site = build_site("fresh rows", vectors[: -fresh_count - TAIL_ROWS])
        site.add_vectors(vectors[-fresh_count - TAIL_ROWS : -TAIL_ROWS], samples[:SAMPLE_COUNT])
        site.add_vectors(vectors[-TAIL_ROWS:], samples[:SAMPLE_COUNT])
        report_recall("a small segment and a tail", site, short)
        report_row_recall(
            "only the hits in that segment",
            site,
            short,
            range(len(vectors) - TAIL_ROWS - fresh_count, len(vectors) - TAIL_ROWS),
        )

        # The last sixth differs in content from the rest, and arrives in three later segments.
        ordered = vectors[np.argsort(projections)]
        boundaries = [int(len(vectors) * share) for share in (0.84, 0.97, 0.995)]
        first, *additions = np.split(ordered, boundaries)
        site = build_site("new topics", first)
        for added in additions:
            site.add_vectors(added, samples[:SAMPLE_COUNT])
        report_recall("new topics in later segments", site, short)


if __name__ == "__main__":
    main()
