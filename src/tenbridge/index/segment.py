"""An immutable faiss IVF-PQ fast-scan index over a row range of one shard."""

import zlib
from pathlib import Path
from typing import Any, cast

import msgspec
import numpy as np
from numpy.typing import NDArray

from tenbridge.errors import CorruptionError
from tenbridge.files import write_atomically
from tenbridge.storage.rows import RowSnapshot


class SegmentContent(msgspec.Struct, frozen=True):
    start: int
    stop: int
    stored_count: int
    rerank_depth: int
    serialized_index: bytes


def get_segment_path(directory: Path, shard: int, level: int) -> Path:
    return directory / f"shard-{shard}.level-{level}.segment"


def write_segment(path: Path, content: SegmentContent) -> None:
    body = msgspec.msgpack.encode(content)
    write_atomically(path, zlib.crc32(body).to_bytes(4) + body)


def pad_vectors(vectors: NDArray[Any]) -> NDArray[np.float32]:
    """Convert to float32 with an even dimension, because each subquantiser covers two components."""
    padded = np.pad(vectors, ((0, 0), (0, 1))) if vectors.shape[1] % 2 else vectors
    return np.ascontiguousarray(padded, np.float32)


class Segment:
    def __init__(self, path: Path) -> None:
        import faiss

        faiss.omp_set_num_threads(1)
        file_content = memoryview(path.read_bytes())
        if len(file_content) <= 4 or zlib.crc32(file_content[4:]) != int.from_bytes(file_content[:4]):
            raise CorruptionError(f"segment path={path} does not match its checksum")
        content = msgspec.msgpack.decode(file_content[4:], type=SegmentContent)
        self.start, self.stop, self.stored_count = content.start, content.stop, content.stored_count
        self._rerank_depth = content.rerank_depth
        self._index = cast(Any, faiss.deserialize_index(np.frombuffer(content.serialized_index, np.uint8)))
        self.scanned_count: int = self.stored_count * self._index.nprobe // self._index.nlist
        self._cached_parameters: tuple[RowSnapshot, Any] | None = None

    def find_candidates(
        self, snapshot: RowSnapshot, queries: NDArray[np.float32], limit: int
    ) -> NDArray[np.int64]:
        """Return the live rows to rerank for each query, padded with -1."""
        import faiss

        faiss.omp_set_num_threads(1)  # The setting is per thread.
        cached = self._cached_parameters
        if cached is None or cached[0] is not snapshot:
            # The stubs of faiss omit the signatures that accept arrays and keywords.
            selector = faiss.IDSelectorBitmap(snapshot.liveness)  # type: ignore[call-arg, arg-type]
            parameters = faiss.SearchParametersIVF(sel=selector, nprobe=self._index.nprobe)  # type: ignore[call-arg]
            cached = self._cached_parameters = (snapshot, parameters)
        depth = max(self._rerank_depth, 2 * limit)
        rows: NDArray[np.int64] = self._index.search(pad_vectors(queries), depth, params=cached[1])[1]
        return rows
