"""Embeds rows from a shard's database into a column's file, so that neither passes through the node."""

import time
from collections.abc import Iterator
from pathlib import Path

import numpy as np

from tenbridge.encoder.base import Encoder
from tenbridge.index.column import write_uncommitted_vectors
from tenbridge.node.worker.jobs import StoredRowsJob, StoredRowsResult
from tenbridge.protocol.documents import decode_document
from tenbridge.storage.document_store import scan_flushed_records

# The rows and characters that are embedded and written together.
STEP_ROWS = 2_048
STEP_CHARACTERS = 2 * 1024 * 1024
# An erasure waits for a running job, which cannot be cancelled.
MAX_JOB_S = 2.0


def _read_steps(job: StoredRowsJob) -> Iterator[dict[int, str]]:
    """Yield the texts of the job's rows, by row."""
    rows = np.frombuffer(job.offsets, np.uint16).astype(np.int64) + job.start
    requested_rows = set(rows.tolist())
    texts: dict[int, str] = {}
    character_count = 0
    for row, record in scan_flushed_records(Path(job.database_path), int(rows[0]), int(rows[-1]) + 1):
        if row in requested_rows:
            text = texts[row] = decode_document(record).text
            character_count += len(text)
            if len(texts) == STEP_ROWS or character_count >= STEP_CHARACTERS:
                yield texts
                texts, character_count = {}, 0
    if texts:
        yield texts


def embed_stored_rows(job: StoredRowsJob, encoder: Encoder) -> StoredRowsResult:
    deadline, stop = time.monotonic() + MAX_JOB_S, job.stop
    checksums = np.zeros(job.stop - job.start, np.uint32)
    for texts in _read_steps(job):
        rows = np.fromiter(texts, np.int64)
        vectors = encoder.encode_documents(list(texts.values())).astype(np.float16)
        checksums[rows - job.start] = write_uncommitted_vectors(Path(job.vector_path), rows, vectors)
        if time.monotonic() >= deadline:
            stop = int(rows[-1]) + 1
            break
    return StoredRowsResult(checksums[: stop - job.start].tobytes())
