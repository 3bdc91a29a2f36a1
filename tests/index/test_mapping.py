"""Page faults, unmapping and large flushes do not fall on the thread that uses an index."""

import os
import threading
from pathlib import Path

import numpy as np

from tenbridge import files
from tenbridge.index import column, mapping
from tenbridge.index.jobs import run_index_job
from tests.index.support import IndexedShards, create_vectors
from tests.support import wait_until


def count_resident_bytes(path):
    """Return None unless this process maps `path`."""
    sections = Path("/proc/self/smaps").read_text().split(f"{path}\n")[1:]
    return sum(1024 * int(each.split("Rss:")[1].split()[0]) for each in sections) if sections else None


def test_background_thread_unmaps_a_file_after_its_last_view(tmp_path, monkeypatch):
    thread_names, release_pages = [], mapping._release_pages

    def record_release(memory):
        thread_names.append(threading.current_thread().name)
        release_pages(memory)

    monkeypatch.setattr(mapping, "_release_pages", record_release)
    path = tmp_path / "file"
    path.write_bytes(bytes(range(256)))
    view = mapping.map_file(path)[16:].view(np.uint16)
    assert (view[0], thread_names) == (0x1110, [])
    del view
    wait_until(lambda: count_resident_bytes(path) is None)
    assert thread_names == ["mappings"]


def test_verification_of_absent_rows_allocates_no_page(tmp_path):
    vectors = column.VectorColumn(tmp_path, 0, 128)
    assert len(vectors.find_corrupt_rows(0, 1_024)) == 0
    assert count_resident_bytes(column.get_vector_path(tmp_path, 0)) == 0
    vectors.close()


def test_writes_prefetch_each_following_huge_page_once(tmp_path, monkeypatch):
    prefetched = []
    monkeypatch.setattr(column, "prefetch_pages", prefetched.append)
    vectors = column.VectorColumn(tmp_path, 0, 128)
    vectors.reserve_rows(32_768)
    for first_row in range(0, 32_768, 512):
        vectors.append_vectors(first_row, np.ones((512, 128), np.float16))
    offsets = [each.ctypes.data - vectors._vectors.ctypes.data for each in prefetched]
    assert offsets == [page * mapping.HUGE_PAGE_BYTES for page in (1, 2, 3)]
    vectors.close()


def test_segment_is_read_into_memory_before_the_index_is_ready(tmp_path):
    node = IndexedShards(tmp_path, 8)
    node.add_vectors(create_vectors(20_000, 8, 1))
    job = node.index.plan_job(node.get_snapshots())
    run_index_job(job, np.zeros((0, 8), np.float32))
    segment = node.index.load_job_output(job)
    assert count_resident_bytes(job.output_path) is None
    assert not node.index.is_indexed(node.get_snapshots())
    node.index.install_job(job, segment)
    assert node.index.is_indexed(node.get_snapshots())


def test_large_file_is_flushed_at_each_interval(tmp_path, monkeypatch):
    flushed_sizes = []
    monkeypatch.setattr(files, "SYNC_INTERVAL_BYTES", 4)
    monkeypatch.setattr(
        os, "fdatasync", lambda descriptor: flushed_sizes.append(os.fstat(descriptor).st_size)
    )
    files.write_atomically(tmp_path / "file", [b"abc", b"", b"defghijkl", b"m"])
    assert (flushed_sizes, (tmp_path / "file").read_bytes()) == ([4, 8, 12], b"abcdefghijklm")
