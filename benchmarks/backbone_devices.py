"""Times a frozen backbone on the GPU and on the CPU, and compares the scores that the two give."""

import argparse
import os
import time
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from benchmarks.quality.dataset import read_dataset
from tenbridge.encoder.process import ProcessEncoder

# That of a backfill's jobs.
BATCH_SIZE = 128


def measure_encoder(device: str, encoder: ProcessEncoder, texts: list[str]) -> NDArray[np.float32]:
    """Return the vectors of `texts`. The first batch, which loads PyTorch, is not timed."""
    batches = [texts[start : start + BATCH_SIZE] for start in range(0, len(texts), BATCH_SIZE)]
    vectors = [encoder.encode_documents(batches[0])]
    start_time = time.perf_counter()
    vectors += map(encoder.encode_documents, batches[1:])
    rate = (len(texts) - BATCH_SIZE) / (time.perf_counter() - start_time)
    print(f"{device}: {rate:.0f} documents per second", flush=True)
    return np.vstack(vectors)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", type=Path, help="a model file with a frozen backbone")
    parser.add_argument("data_directory", type=Path, help="a data set of benchmarks.quality")
    parser.add_argument("--documents", type=int, default=2_048)
    arguments = parser.parse_args()
    dataset = read_dataset(arguments.data_directory)
    texts = list(dataset.documents.values())[: arguments.documents]
    vectors = measure_encoder("default device", ProcessEncoder(arguments.model), texts)
    os.environ["CUDA_VISIBLE_DEVICES"] = ""
    encoder = ProcessEncoder(arguments.model)
    differences = vectors - measure_encoder("CPU", encoder, texts)
    score_errors = encoder.encode_queries(dataset.list_test_queries()) @ differences.T
    print(f"max_score_error={np.abs(score_errors).max():.2g}")
    print(f"max_vector_distance={np.linalg.norm(differences, axis=1).max():.2g}, the bound for any query")


if __name__ == "__main__":
    main()
