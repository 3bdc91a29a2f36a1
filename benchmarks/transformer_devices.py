"""Times a transformer model file on the GPU and on the CPU, each in its child process, and compares them."""

import argparse
import json
import os
import statistics
import time
from collections import defaultdict
from collections.abc import Callable
from itertools import pairwise
from pathlib import Path
from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

from tenbridge.encoder.process import ProcessEncoder

Vectors = NDArray[np.float32]
ResultT = TypeVar("ResultT")


def measure_rate(name: str, item_count: int, function: Callable[[], ResultT]) -> ResultT:
    start_time = time.perf_counter()
    result = function()
    print(f"  {name}: {item_count / (time.perf_counter() - start_time):.4g} per second", flush=True)
    return result


def measure_encoder(
    path: Path, texts: list[str], pairs: list[tuple[str, str]]
) -> tuple[Vectors, Vectors, Vectors]:
    """Return the vectors of short and of long texts, and the update learned from `pairs`."""
    encoder = measure_rate("loads", 1, lambda: ProcessEncoder(path))
    long_texts = [" ".join(texts[start : start + 30]) for start in range(len(texts) // 10)]
    encoder.encode_documents(texts[:256] + long_texts[:64])
    encoder.train(pairs[:32], seed=0)
    durations_s = []
    for text in texts[:100]:
        start_time = time.perf_counter()
        encoder.encode_queries([text])
        durations_s.append(time.perf_counter() - start_time)
    print(f"  one query: median={1e3 * statistics.median(durations_s):.2f} ms")
    short_vectors = measure_rate("short texts", len(texts), lambda: encoder.encode_documents(texts))
    long_vectors = measure_rate("long texts", len(long_texts), lambda: encoder.encode_documents(long_texts))
    update = measure_rate("training pairs", len(pairs), lambda: encoder.train(pairs, seed=1))
    repetition_error = np.abs(update - encoder.train(pairs, seed=1)).max()
    print(f"  update: norm={np.linalg.norm(update):.4f} max_repetition_error={repetition_error:.2g}")
    return short_vectors, long_vectors, update


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", type=Path, help="a file from import_pretrained_model")
    parser.add_argument("corpus", type=Path, help="BEIR's corpus.jsonl, with metadata.group")
    parser.add_argument("--texts", type=int, default=5_000)
    parser.add_argument("--pairs", type=int, default=1_000)
    arguments = parser.parse_args()
    rows = [json.loads(line) for line in arguments.corpus.read_text().splitlines()[: arguments.texts]]
    texts_by_group = defaultdict(list)
    for row in rows:
        texts_by_group[row["metadata"]["group"]].append(row["text"])
    pairs = [pair for texts in texts_by_group.values() for pair in pairwise(texts)]
    pairs = pairs[:: max(len(pairs) // arguments.pairs, 1)][: arguments.pairs]
    texts = [row["text"] for row in rows]
    print("default device")
    results = measure_encoder(arguments.model, texts, pairs)
    print("CPU")
    os.environ["CUDA_VISIBLE_DEVICES"] = ""
    cpu_results = measure_encoder(arguments.model, texts, pairs)
    for name, values, expected in zip(("short", "long", "update"), results, cpu_results, strict=True):
        values, expected = np.atleast_2d(values.astype(np.float64), expected.astype(np.float64))
        cosines = (
            (values * expected).sum(1) / np.linalg.norm(values, axis=1) / np.linalg.norm(expected, axis=1)
        )
        print(f"{name}: max_error={np.abs(values - expected).max():.2g} min_cosine={cosines.min():.8f}")


if __name__ == "__main__":
    main()
