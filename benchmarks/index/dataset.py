"""Writes the vectors that the index benchmarks read.

python -m benchmarks.index.dataset DIRECTORY
python -m benchmarks.index.dataset DIRECTORY --documents 30000000 --sites 1 --participants 1 --pairs 16384
python -m benchmarks.index.dataset DIRECTORY --beir BEIR_DIRECTORY
"""

import argparse
import json
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np

from benchmarks.corpus import Corpus, QueryGenerator, compute_site_sizes, get_corpus
from benchmarks.quality.simulation import aggregate_updates
from tenbridge.config import Settings
from tenbridge.encoder.loading import create_initial_model, load_encoder

QUERY_COUNT = 1000
CHUNK_DOCUMENTS = 20_000
STATISTICS_DOCUMENTS = 500


class Dataset:
    """Per site, float16 vectors and sample queries; and test queries with their limits."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.queries = np.load(directory / "queries.npy")
        self.limits = np.load(directory / "limits.npy")
        self.site_count = len(list(directory.glob("vectors-*.npy")))

    def load_vectors(self, site: int) -> np.ndarray:
        return np.load(self.directory / f"vectors-{site}.npy", mmap_mode="r")

    def load_sample_queries(self, site: int) -> np.ndarray:
        return np.load(self.directory / f"samples-{site}.npy")


def compute_update(model_path: Path, seed: int, pair_count: int, round_number: int, site: int) -> np.ndarray:
    """A site trains on the same pairs in every round, as in a prepared cluster."""
    corpus = get_corpus(seed)
    queries = [query for query, _ in corpus.generate_training_pairs(site, pair_count, pair_count)]
    pairs = list(zip(queries, corpus.generate_texts(site, range(pair_count)), strict=True))
    return load_encoder(model_path).train(pairs, round_number)


def train_model(pool: ProcessPoolExecutor, model_path: Path, options: argparse.Namespace) -> None:
    corpus = get_corpus(options.seed)
    for round_number in range(options.rounds):
        encoder = load_encoder(model_path)
        sites = (round_number * options.participants + np.arange(options.participants)) % options.sites
        updates = pool.map(
            partial(compute_update, model_path, options.seed, options.pairs, round_number), sites.tolist()
        )
        indices = np.arange(STATISTICS_DOCUMENTS) + round_number * STATISTICS_DOCUMENTS
        statistics = sum(encoder.count_statistics(corpus.generate_texts(site, indices)) for site in sites)
        content = aggregate_updates(encoder, updates, statistics)
        model_path.unlink()  # The encoder still maps the old file.
        model_path.write_bytes(content)


def encode_chunk(model_path: Path, seed: int, site: int, size: int, start: int) -> np.ndarray:
    texts = get_corpus(seed).generate_texts(site, np.arange(start, min(start + CHUNK_DOCUMENTS, size)))
    return load_encoder(model_path).encode_documents(texts).astype(np.float16)


def generate_sample_queries(corpus: Corpus, site: int, size: int) -> list[str]:
    """Alternate training queries and short excerpts of documents, which a node calibrates with."""
    random, count = np.random.default_rng(site), QUERY_COUNT // 2
    pairs = corpus.generate_training_pairs(site, size, count)
    texts = corpus.generate_texts(site, random.integers(size, size=count))
    samples = []
    for (query, _), words in zip(pairs, map(str.split, texts), strict=True):
        length = random.integers(4, 11)
        samples += [query, " ".join(words[random.integers(len(words) - length) :][:length])]
    return samples


def write_synthetic_dataset(model_path: Path, options: argparse.Namespace) -> None:
    directory, corpus = options.directory, get_corpus(options.seed)
    sizes = compute_site_sizes(options.documents, options.sites)
    with ProcessPoolExecutor(options.processes) as pool:
        train_model(pool, model_path, options)
        encoder = load_encoder(model_path)
        site_chunks = [
            pool.map(
                partial(encode_chunk, model_path, options.seed, site, size), range(0, size, CHUNK_DOCUMENTS)
            )
            for site, size in enumerate(sizes)
        ]
        for site, chunks in enumerate(site_chunks):
            np.save(directory / f"vectors-{site}.npy", np.concatenate(list(chunks)))
            samples = generate_sample_queries(corpus, site, sizes[site])
            np.save(directory / f"samples-{site}.npy", encoder.encode_queries(samples))
    queries = QueryGenerator(corpus, sizes, options.seed + 1).generate_queries(QUERY_COUNT)
    np.save(directory / "queries.npy", encoder.encode_queries([query.text for query in queries]))
    np.save(directory / "limits.npy", [query.k for query in queries])


def write_beir_dataset(model_path: Path, options: argparse.Namespace) -> None:
    encoder = load_encoder(model_path)
    documents, queries = (
        [json.loads(line)["text"] for line in (options.beir / name).read_text().splitlines()]
        for name in ("corpus.jsonl", "queries.jsonl")
    )
    np.save(options.directory / "vectors-0.npy", encoder.encode_documents(documents).astype(np.float16))
    np.save(options.directory / "samples-0.npy", encoder.encode_queries(queries[1::2][:QUERY_COUNT]))
    test_queries = queries[::2][:QUERY_COUNT]
    np.save(options.directory / "queries.npy", encoder.encode_queries(test_queries))
    np.save(options.directory / "limits.npy", [10] * len(test_queries))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--documents", type=int, default=4_000_000)
    parser.add_argument("--sites", type=int, default=40)
    parser.add_argument("--rounds", type=int, default=8)
    parser.add_argument("--participants", type=int, default=40)
    parser.add_argument("--pairs", type=int, default=5000, help="per participant and round")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--processes", type=int, default=8)
    parser.add_argument("--beir", type=Path, help="encode this BEIR directory as one site")
    options = parser.parse_args()
    options.directory.mkdir(parents=True)
    model_path = options.directory / "model.safetensors"
    model_path.write_bytes(create_initial_model(Settings()))
    (write_beir_dataset if options.beir else write_synthetic_dataset)(model_path, options)


if __name__ == "__main__":
    main()
