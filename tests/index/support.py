"""An in-memory model of a node's shards, with NumPy reference search."""

import numpy as np

from tenbridge.index.hits import select_hits
from tenbridge.index.jobs import run_index_job
from tenbridge.index.version_index import VersionIndex
from tenbridge.storage.rows import RowSnapshot


def normalize_rows(vectors):
    return (vectors / np.linalg.norm(vectors, axis=1, keepdims=True)).astype(np.float32)


def create_vectors(count, dimension, seed, noise=0.8, topic_seed=0):
    """Return unit vectors around 50 topics."""
    random = np.random.default_rng(seed)
    topics = np.random.default_rng(topic_seed).standard_normal((50, dimension))
    return normalize_rows(
        topics[random.integers(50, size=count)] + noise * random.standard_normal((count, dimension))
    )


def overwrite_bytes(path, offset, content):
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(content)


def create_snapshot(ids, is_live):
    encoded = [document_id.encode() for document_id in ids]
    # Bits beyond row_count are undefined, so they are set here.
    liveness = np.packbits(np.append(is_live, [True] * 11), bitorder="little")
    offsets = np.cumsum([0, *map(len, encoded)], dtype=np.uint64)
    return RowSnapshot(
        len(ids), int(is_live.sum()), liveness, offsets, np.frombuffer(b"".join(encoded), np.uint8)
    )


class IndexedShards:
    def __init__(self, directory, dimension, shards=(0, 3, 5)):
        self.directory, self.dimension, self.shards = directory, dimension, shards
        self.index = VersionIndex(directory, dimension, shards, 0.95)
        self.vectors = {shard: np.zeros((0, dimension), np.float16) for shard in shards}
        self.is_live = {shard: np.zeros(0, bool) for shard in shards}
        self.ids = {shard: [] for shard in shards}

    def reopen_index(self):
        self.index.close()
        self.index = VersionIndex(self.directory, self.dimension, self.shards, 0.95)

    def add_vectors(self, vectors):
        for offset, shard in enumerate(self.shards):
            added = vectors[offset :: len(self.shards)].astype(np.float16)
            rows = np.arange(len(added)) + len(self.ids[shard])
            self.index.write_vectors(shard, rows, added)
            self.vectors[shard] = np.concatenate([self.vectors[shard], added])
            self.is_live[shard] = np.append(self.is_live[shard], np.ones(len(added), bool))
            # The order of ids is unrelated to the order of rows.
            self.ids[shard] += [f"{row * 7919 % 1009}-é{row}-{shard}" for row in rows.tolist()]

    def delete_share(self, share, seed=0):
        random = np.random.default_rng(seed)
        for is_live in self.is_live.values():
            is_live &= random.random(len(is_live)) >= share

    def get_snapshots(self, shards=None):
        return {
            shard: create_snapshot(self.ids[shard], self.is_live[shard]) for shard in shards or self.shards
        }

    def run_jobs(self, sample_queries=None, purge=False, shards=None):
        """Run jobs until none is planned, and return them."""
        if sample_queries is None:
            sample_queries = np.zeros((0, self.dimension), np.float32)
        snapshots, jobs = self.get_snapshots(shards), []
        while job := self.index.plan_job(snapshots, purge):
            run_index_job(job, sample_queries)
            self.index.install_job(job)
            jobs.append(job)
            assert len(jobs) < 20
        return jobs

    def search(self, queries, limit, exact=False, shards=None):
        limits = [limit] * len(queries)
        block = self.index.search(self.get_snapshots(shards), queries, limits, exact)
        return [[hit[1:] for hit in hits] for hits in select_hits([block], limits)]

    def uses_segments(self, shards=None):
        snapshots = self.get_snapshots(shards)
        approximate, exact = (self.index.prepare_scan(snapshots, exact) for exact in (False, True))
        return approximate.seconds_per_query < exact.seconds_per_query

    def compute_scores(self, queries, shards=None):
        """Return the live ids and their exact scores per query."""
        shards = shards or self.shards
        ids = [self.ids[shard][row] for shard in shards for row in np.flatnonzero(self.is_live[shard])]
        vectors = np.concatenate([self.vectors[shard][self.is_live[shard]] for shard in shards])
        return ids, queries @ vectors.astype(np.float32).T

    def measure_recall(self, queries, limit=10, exact=False, shards=None):
        """Check that every list is full, distinct, live and exactly scored. Return recall, ties allowed."""
        ids, scores = self.compute_scores(queries, shards)
        indexes = {document_id: index for index, document_id in enumerate(ids)}
        expected_count = min(limit, len(ids))
        recalls = []
        for hits, query_scores in zip(self.search(queries, limit, exact, shards), scores, strict=True):
            assert len(hits) == len(dict(hits)) == expected_count
            expected_scores = query_scores[[indexes[document_id] for document_id, _ in hits]]
            np.testing.assert_allclose([score for _, score in hits], expected_scores, atol=1e-5)
            threshold = np.partition(query_scores, -expected_count)[-expected_count]
            recalls.append(np.mean(expected_scores >= threshold - 1e-6))
        return np.mean(recalls)
