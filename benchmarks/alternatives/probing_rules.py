"""Simulates the rejected rules for the number of lists to probe (journal/probing-by-list-count.md).

python -m benchmarks.alternatives.probing_rules DATASET_DIRECTORY

The data set is one of `benchmarks.index.dataset`. Scores inside a list are exact. Each cell is a recall@10
and the mean number of postings.
"""

import argparse
from collections.abc import Callable
from functools import partial
from pathlib import Path

import numpy as np

from benchmarks.index.dataset import Dataset
from tenbridge.index.codebook import TRAINING_ROWS_PER_LIST, choose_list_count, train_codebook

HIT_COUNT, QUERY_COUNT, RANKED_ROW_COUNT = 10, 100, 8_000
BUDGETS = 2_000 * 2 ** (np.arange(24) / 2)


def stop_at_budget(budget: float, positions: np.ndarray) -> float:
    return budget


def stop_at_saturation(watched_count: int, growth: float, positions: np.ndarray) -> float:
    """Stop once the best `watched_count` rows so far have not changed while the postings grew by `growth`."""
    for budget in BUDGETS:
        best = positions[positions <= budget][:watched_count]
        if len(best) == watched_count and best.max() <= budget / growth:
            break
    return budget


def compute_positions(vectors: np.ndarray, query_sets: list[np.ndarray]) -> list[np.ndarray]:
    """Return, for the best rows of each query, the postings that a search scans until it reaches them."""
    random, list_count = np.random.default_rng(0), choose_list_count(len(vectors))
    sample = vectors[random.permutation(len(vectors))[: TRAINING_ROWS_PER_LIST * list_count]]
    codebook = train_codebook(sample, list_count, random)
    lists = codebook.assign_lists(vectors, 2).lists
    sizes = np.bincount(lists.ravel(), minlength=list_count)
    centroids, rows = codebook.centroids.astype(np.float32), vectors.astype(np.float32)

    def locate_best_rows(query: np.ndarray) -> np.ndarray:
        order, list_positions = np.argsort(centroids @ -query), np.empty(list_count)
        list_positions[order] = np.cumsum(sizes[order])
        return list_positions[lists[np.argsort(rows @ -query)[:RANKED_ROW_COUNT]]].min(axis=1)

    return [np.array(list(map(locate_best_rows, queries))) for queries in query_sets]


def rate_rule(rule: Callable[[np.ndarray], float], positions: np.ndarray) -> str:
    budgets = np.array(list(map(rule, positions)))
    return f"{np.mean(positions[:, :HIT_COUNT] <= budgets[:, None]):.3f}, {budgets.mean():,.0f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dataset", type=Path)
    dataset = Dataset(parser.parse_args().dataset)
    queries = dataset.queries[:QUERY_COUNT]
    noise = np.random.default_rng(1).standard_normal(queries.shape, np.float32)
    position_sets = compute_positions(np.array(dataset.load_vectors(0)), [queries, noise])
    rules = {f"{budget:,.0f} postings": partial(stop_at_budget, budget) for budget in BUDGETS[::4]}
    for count, growth in ((10, 2), (10, 3), (10, 4), (32, 2), (32, 3)):
        rules[f"best {count} unchanged for a factor of {growth}"] = partial(stop_at_saturation, count, growth)
    print("| Rule | Queries | Absent topics |\n|---|---|---|")
    for name, rule in rules.items():
        print(f"| {name} | {' | '.join(rate_rule(rule, positions) for positions in position_sets)} |")


if __name__ == "__main__":
    main()
