"""Process pools for loading, checking and exact search."""

import multiprocessing
import os
from concurrent.futures import ProcessPoolExecutor
from typing import NamedTuple

# The driver runs threads, which do not survive a fork.
PROCESS_CONTEXT = multiprocessing.get_context("spawn")


class Part(NamedTuple):
    """One machine's share of a site's documents. `number` counts from 1."""

    number: int
    total: int

    def select_indices(self, indices: range) -> range:
        return indices[
            len(indices) * (self.number - 1) // self.total : len(indices) * self.number // self.total
        ]


WHOLE_SITE = Part(1, 1)


def count_cores() -> int:
    return len(os.sched_getaffinity(0))


def limit_blas_threads() -> None:
    """Give every process that is started from now on one BLAS thread."""
    os.environ.update(OMP_NUM_THREADS="1", OPENBLAS_NUM_THREADS="1")


def create_process_pool(process_count: int) -> ProcessPoolExecutor:
    limit_blas_threads()
    return ProcessPoolExecutor(process_count, PROCESS_CONTEXT)
