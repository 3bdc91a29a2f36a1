"""Every change of a node's state publishes a new snapshot, so that no search uses an outdated plan (P3)."""

import math
from unittest.mock import MagicMock

import msgspec
import numpy as np
import pytest

from tenbridge.config import NodeEntry, SiteEntry
from tenbridge.index.hits import select_hits
from tenbridge.index.version_index import VersionIndex
from tenbridge.node.search.planning import plan_search
from tenbridge.node.state import shards as shards_module
from tenbridge.protocol.documents import Document
from tenbridge.protocol.method import Identity
from tenbridge.protocol.policy import SitePolicy
from tenbridge.protocol.search import QueryBatch, SearchOptions, ShardRequest
from tenbridge.rollout.signing import sign_message
from tenbridge.storage import commands
from tenbridge.terms.shard_terms import ShardTerms
from tenbridge.transport.network import SiteClient
from tests.index.support import create_vectors
from tests.search.support import KEY, create_record

DIMENSION = 16
DIGEST = create_record(1).active.sha256
VECTOR = create_vectors(1, DIMENSION, seed=1)


class Node:
    """A real `LocalShards` with one shard, to which entries are applied without a log."""

    def __init__(self, directory):
        self.directory = directory
        entry = NodeEntry(name="node", address="127.0.0.1:1", shards=(0,))
        site = SiteEntry(name="site-00", ca_certificate="", shard_count=1, nodes=(entry,))
        network = MagicMock(identity=Identity("site-00", "node", "node"))
        network.get_site.return_value = SiteClient(site, [MagicMock()])
        self.shards = shards_module.LocalShards(network, site, directory, 1.0)
        self.replica = self.shards.replicas[0]
        self.replica.log.lease.expiry = math.inf
        self.replica.log.generation, self.replica.log.lacks_entry.return_value = 0, False
        self.replica.witnessed_entries["gateway"] = self.replica.state.term_history.last_entry
        self.attach_terms()
        self.index = self.add_index(DIGEST)
        self.adopt_record(1)
        self.put_document("a")
        self.put_document("b")

    def attach_terms(self):
        self.shards.attach_terms(0, ShardTerms(self.directory / "terms", self.replica))

    def add_index(self, digest):
        self.shards.add_index(digest, VersionIndex(self.directory / digest, DIMENSION, [0], 0.95))
        return self.shards.get_index(digest)

    def apply_command(self, command):
        state = self.replica.state
        result = state.apply_entry(state.applied_index + 1, 1, commands.encode_command(command))
        assert not isinstance(result, Exception)

    def adopt_record(self, version):
        self.apply_command(commands.AdoptRecordCommand(sign_message(KEY, create_record(version))))

    def learn_record(self, version):
        self.shards.learn_record(sign_message(KEY, create_record(version)), create_record(version))

    def put_document(self, document_id, is_private=False):
        key = str(self.replica.state.applied_index).encode()
        record = msgspec.msgpack.encode(Document(document_id, "text", private=is_private))
        vectors = {DIGEST: VECTOR.astype(np.float16).tobytes()}
        private_indexes = [0] if is_private else []
        self.apply_command(
            commands.PutCommand(key, [document_id.encode()], [record], vectors, private_indexes)
        )

    def install_database(self):
        self.replica.state.create_snapshot(self.directory / "copy")
        self.replica.state.install_snapshot(self.directory / "copy")

    def install_term_segment(self):
        self.replica.terms.install_segment(self.replica.terms.plan_job(self.replica.rows)())

    def install_vector_segment(self):
        header = MagicMock(starts={0: 0}, stops={0: 0}, stored_counts={0: 0}, dimension=DIMENSION)
        self.index.install_job(MagicMock(level=0, merged_count=0), MagicMock(header=header))

    def plan_foreign_search(self, confirmed_shards=()):
        batch = QueryBatch(1, DIGEST, VECTOR.tobytes(), (10,), SearchOptions())
        request = ShardRequest(batch=batch, shards=(0,), calling_site="site-01", policy_revision=0)
        return plan_search(self.shards.get_snapshot(), request, confirmed_shards)


def run_plan(plan):
    """Return the plan's failure, or the ids that its scan finds."""
    if plan.failure:
        return plan.failure
    block = plan.scan.unfiltered_scan.search(VECTOR.tobytes(), (10,))
    return {hit[1] for hit in select_hits([block], [10])[0]}


# Each change, and the result of `run_plan` after it.
CHANGES = {
    "put": (lambda node: node.put_document("c"), {"a", "b", "c"}),
    "private put": (lambda node: node.put_document("a", is_private=True), {"b"}),
    "delete": (lambda node: node.apply_command(commands.DeleteCommand(b"key", [b"a"])), {"b"}),
    "row deletion": (lambda node: node.apply_command(commands.DeleteRowsCommand(b"key", [1])), {"a"}),
    "applied record": (lambda node: node.adopt_record(2), "version_not_ready"),
    "learned record": (lambda node: node.learn_record(2), "version_not_ready"),
    "learned policy": (lambda node: node.shards.learn_policy(SitePolicy(revision=1)), "incomplete"),
    "installed database": (Node.install_database, {"a", "b"}),
    "added index": (lambda node: node.add_index("other"), {"a", "b"}),
    "removed index": (lambda node: node.shards.remove_index(DIGEST), "version_not_ready"),
    "erased vector": (lambda node: node.index.erase_vectors(0, np.array([0])), "version_not_ready"),
    "installed vector segment": (Node.install_vector_segment, {"a", "b"}),
    "discarded vector segments": (lambda node: node.index.discard_newer_segments({}), {"a", "b"}),
    "attached terms": (Node.attach_terms, {"a", "b"}),
    "installed term segment": (Node.install_term_segment, {"a", "b"}),
}


@pytest.fixture
def node(tmp_path, monkeypatch):
    monkeypatch.setattr(shards_module, "ReplicationHost", MagicMock())
    return Node(tmp_path)


@pytest.mark.parametrize(("apply_change", "expected"), CHANGES.values(), ids=CHANGES)
def test_change_publishes_a_snapshot_without_plans(node, apply_change, expected):
    snapshot, plan = node.shards.get_snapshot(), node.plan_foreign_search()
    assert run_plan(plan) == {"a", "b"} and node.plan_foreign_search() is plan
    apply_change(node)
    assert node.shards.get_snapshot() is not snapshot and not node.shards.get_snapshot().plans
    assert run_plan(node.plan_foreign_search()) == expected
    assert (list(snapshot.indexes), snapshot.replicas[0].shared_rows.live_count) == ([DIGEST], 2)


def test_fence_outdates_a_cached_plan(node):
    assert node.plan_foreign_search().shards == (0,)
    node.apply_command(commands.FenceCommand(2))
    plan = node.plan_foreign_search()
    assert plan.unconfirmed_shards == (0,) and plan.scan is None and node.plan_foreign_search() is plan
    confirmed_plan = node.plan_foreign_search(confirmed_shards=(0,))
    assert run_plan(confirmed_plan) == {"a", "b"} and node.plan_foreign_search((0,)) is confirmed_plan
    assert node.plan_foreign_search() is plan
    node.adopt_record(2)
    assert run_plan(node.plan_foreign_search(confirmed_shards=(0,))) == "version_not_ready"


def test_searches_share_a_reader_until_its_shard_changes(node):
    def open_reader():
        return node.shards.get_snapshot().replicas[0].open_reader()

    reader = open_reader()
    assert open_reader() is reader
    node.put_document("a")
    assert open_reader() is not reader
    assert [each.read_documents([row])[0].id for each, row in ((reader, 0), (open_reader(), 2))] == ["a", "a"]


def test_applying_entries_creates_no_snapshot(node, monkeypatch):
    create_snapshot = MagicMock(wraps=shards_module.NodeSnapshot)
    monkeypatch.setattr(shards_module, "NodeSnapshot", create_snapshot)
    for document_id in "cde":
        node.put_document(document_id)
    assert create_snapshot.call_count == 0
    assert node.plan_foreign_search() is node.plan_foreign_search()
    assert create_snapshot.call_count == 1
