"""Moves and builds that discard or delay each other's work."""

import asyncio
from types import SimpleNamespace
from unittest.mock import MagicMock, Mock

import pytest
from msgspec.structs import replace

from tenbridge.node.maintenance.placement_reports import PlacementReporter
from tenbridge.protocol.documents import Document
from tenbridge.terms.shard_terms import MAX_BACKLOG_BYTES
from tests.known_issues.support import KnownIssueError, detect_known_issue
from tests.node.test_backfill import MODEL, NAMES, SHARDS, Index, Node
from tests.placement.site_model import SiteModel
from tests.terms.support import TermShard

LONG_TEXT = "cash deposit " * 8_000


def describe_building_replica(missing_row_count):
    """Return the report of a replica of 100 rows that serves the active version, and builds the next one."""
    building_model = SimpleNamespace(sha256="building")
    building_index = Mock(is_complete=lambda *_: False, count_missing_rows=lambda *_: missing_row_count)
    replica = Mock(shard=1, rows=Mock(live_count=100), log=Mock(is_leader=False))
    shards = Mock(serving_replicas=[replica], record=Mock(models=(MODEL, building_model)))
    shards.get_index = {MODEL.sha256: Mock(), building_model.sha256: building_index}.get
    return create_reporter(shards)._describe_replica(replica, {MODEL.sha256})


def create_reporter(shards):
    slots = Mock(encoders={MODEL.sha256: Mock()})
    return PlacementReporter(MagicMock(), Mock(), shards, slots, Mock(), {}, Mock(), Mock())


class BuildingSite(SiteModel):
    """The initial voters have embedded 99% of the building version, and the learners nothing."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.initial_voters = dict(self.voters)
        self._voter_report, self._learner_report = map(describe_building_replica, (1, 100))

    def create_reports(self):
        reports = super().create_reports()
        for name, report in reports.items():
            for shard, replica in report.replicas.items():
                if replica.stage == "ready":
                    built = self._voter_report if name in self.initial_voters[shard] else self._learner_report
                    report.replicas[shard] = replace(built, voters=replica.voters)
        return reports


def test_resize_keeps_a_voter_with_the_vectors_of_a_running_build():
    site = BuildingSite(0, 6)
    site.resize(range(3))
    site.run_steps(200)
    with detect_known_issue():
        assert all(voters & site.initial_voters[shard] for shard, voters in site.voters.items())


@pytest.mark.xfail(reason="the active version always comes first", raises=KnownIssueError, strict=True)
def test_late_site_completes_a_rollback_before_the_version_that_it_replaces():
    missed_model = SimpleNamespace(sha256="missed", dimension=1, version=1)
    indexes = {missed_model.sha256: Index(), MODEL.sha256: Index()}
    indexes[MODEL.sha256].vectors[:] = 1
    indexes[MODEL.sha256].vectors[SHARDS[0], 0] = float("nan")
    backfill = Node(NAMES[0], {}, 0).backfill
    backfill._shards.get_index, backfill._shards.record.models = indexes.get, (missed_model, MODEL)
    backfill._fill_index = Mock(side_effect=lambda _: asyncio.sleep(0))
    asyncio.run(backfill._supervise_build())
    (started_model,) = backfill._fill_index.call_args.args
    with detect_known_issue():
        assert started_model is MODEL


@pytest.fixture(scope="module")
def copied_shard(tmp_path_factory):
    """A shard as a snapshot leaves it, with 40 MB of text and no term index."""
    shard = TermShard(tmp_path_factory.mktemp("shard"))
    shard.put_documents([Document(str(index), LONG_TEXT) for index in range(400)], notify=False)
    return shard


@pytest.mark.xfail(reason="readiness counts rows, not bytes", raises=KnownIssueError, strict=True)
def test_learner_with_unindexed_long_documents_is_not_ready(copied_shard):
    reporter = create_reporter(Mock(serving_replicas=[]))
    learner = Mock(shard=1, rows=copied_shard.rows, terms=copied_shard.terms)
    stage, _ = reporter._find_stage(learner, MODEL, is_indexed=True)
    with detect_known_issue():
        assert stage == "terms"


@pytest.mark.xfail(reason="a part has 1,024 rows of any size", raises=KnownIssueError, strict=True)
def test_stored_long_documents_are_indexed_in_parts_of_bounded_size(copied_shard):
    row_count = max(part.stop - part.start for part in copied_shard.terms.get_view().pending_parts)
    with detect_known_issue():
        assert row_count * len(LONG_TEXT) <= 2 * MAX_BACKLOG_BYTES
