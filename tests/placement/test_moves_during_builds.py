"""A move keeps the progress of a build, and promotes only a replica that can serve."""

from types import SimpleNamespace
from unittest.mock import MagicMock, Mock

import pytest
from msgspec.structs import replace

from tenbridge.node.maintenance.placement_reports import PlacementReporter
from tenbridge.protocol.documents import Document
from tenbridge.protocol.placement import ReplicaReport
from tests.node.test_backfill import MODEL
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
    assert all(voters & site.initial_voters[shard] for shard, voters in site.voters.items())


@pytest.mark.parametrize("learner_report", [describe_building_replica(1), ReplicaReport("ready")])
def test_resize_continues_once_the_learners_have_the_vectors_or_report_no_progress(learner_report):
    site = BuildingSite(0, 6)
    site._learner_report = learner_report
    site.resize(range(3))
    site.run_steps(200)
    assert not site.placement.is_moving


@pytest.mark.parametrize("build_count", [0, 1])
def test_learner_with_unindexed_long_documents_is_not_ready(tmp_path, build_count):
    shard = TermShard(tmp_path)
    shard.put_documents([Document(str(index), LONG_TEXT) for index in range(60)], notify=False)
    for _ in range(build_count):
        shard.terms.install_segment(shard.terms.plan_job()())
    reporter = create_reporter(Mock(serving_replicas=[]))
    learner = Mock(shard=1, rows=shard.rows, terms=shard.terms)
    assert reporter._find_stage(learner, MODEL, is_indexed=True)[0] == "terms"
    shard.run_jobs()
    assert reporter._find_stage(learner, MODEL, is_indexed=True)[0] == "ready"
