import msgspec
from msgspec.structs import replace

from tenbridge.config import NodeEntry, SiteEntry
from tenbridge.protocol.status import NodeStatus, ReplicaStatus
from tenbridge.protocol.versions import ModelReference, RolloutRecord, Signed
from tenbridge.rollout.readiness import summarize_site

SITE = SiteEntry(
    name="site",
    ca_certificate="",
    shard_count=1,
    nodes=tuple(NodeEntry(name=name, address="host:1", shards=(0,)) for name in "abc"),
)
RECORD = RolloutRecord(
    sequence=2,
    active=ModelReference(1, "one", 4),
    building=ModelReference(2, "two", 4),
    members=("site",),
    required=1,
    retirement_complete=True,
)


def create_report(name, **replica_changes):
    replica = ReplicaStatus(
        shard=0,
        is_leader=False,
        caught_up=True,
        awaited_peers=[],
        applied_index=5,
        document_count=100,
        missing_vector_counts={1: 0, 2: 0},
    )
    return NodeStatus(
        name=name,
        record=Signed(msgspec.msgpack.encode(RECORD), b""),
        stored_version_count=2,
        replicas=[replace(replica, **replica_changes)],
        loaded_versions=[1, 2],
        indexed_versions=[1, 2],
        vector_rates={2: 10.0},
        gateway_models={"gateway": ["one", "two"]},
        problems=[],
    )


def assess_build(*reports):
    return summarize_site(SITE, reports).progress.builds[1]


def test_majority_is_ready_while_a_node_is_down():
    status = summarize_site(SITE, [create_report("a"), create_report("b")])
    assert status.progress.builds[1].ready
    assert (status.healthy, status.problems, status.document_count) == (False, ["c does not answer"], 100)


def test_minority_is_not_ready():
    build = assess_build(create_report("a"), create_report("b", caught_up=False))
    assert build.blockers == ["shards [0] have no majority of live replicas"]


def test_equal_document_counts_do_not_make_a_build_ready():
    lagging = create_report("c", missing_vector_counts={1: 0, 2: 30})
    build = assess_build(create_report("a"), create_report("b"), lagging)
    assert (build.ready, build.fraction, build.estimated_remaining_s) == (False, 0.9, 3.0)


def test_remaining_time_includes_indexing_and_is_unknown_without_a_measurement():
    waiting = [replace(create_report(name), indexed_versions=[1]) for name in "abc"]
    assert assess_build(*waiting).estimated_remaining_s is None
    builder = replace(waiting[2], indexing_times={2: 40.0})
    assert assess_build(*waiting[:2], builder).estimated_remaining_s == 40
    embedding = replace(create_report("c", missing_vector_counts={1: 0, 2: 30}), indexing_times={2: 40.0})
    assert assess_build(*waiting[:2], embedding).estimated_remaining_s == 43


def test_replaced_node_does_not_delay_the_building_version():
    replaced = create_report("c", missing_vector_counts={1: 40, 2: 100})
    active, building = summarize_site(
        SITE, [create_report("a"), create_report("b"), replaced]
    ).progress.builds
    assert (active.ready, building.ready) == (False, True)


def test_site_without_the_active_version_reports_the_progress_of_all_replicas():
    reports = [create_report(name, missing_vector_counts={1: 40, 2: 50}) for name in "bc"]
    build = assess_build(create_report("a"), *reports)
    assert build.blockers == ["b lacks 50% of its vectors", "c lacks 50% of its vectors"]


def test_empty_shard_without_the_slot_is_not_ready():
    reports = [create_report(name, document_count=0, missing_vector_counts={1: 0}) for name in "abc"]
    assert not assess_build(*reports).ready


def test_live_gateway_without_the_model_blocks():
    reports = [replace(create_report(name), gateway_models={"gateway": ["one"]}) for name in "abc"]
    assert assess_build(*reports).blockers == ["gateway is loading the model"]


def test_status_names_the_awaited_peer():
    reports = [create_report("a"), create_report("b", caught_up=False, awaited_peers=["c"])]
    assert "b waits for c before it recovers shards [0]" in summarize_site(SITE, reports).problems


def test_term_index_rebuild_makes_the_site_unhealthy_but_does_not_delay_a_cutover():
    reports = [create_report("a", has_term_index=False), create_report("b"), create_report("c")]
    status = summarize_site(SITE, reports)
    assert (status.healthy, status.problems) == (False, ["a is rebuilding the term index of shards [0]"])
    assert status.progress.builds[1].ready


def test_gateway_that_cannot_store_the_model_blocks_unless_another_has_loaded_it():
    def list_blockers(**gateway_models):
        fields = {"gateway_models": gateway_models, "gateway_failures": {"full": "No space"}}
        return assess_build(*(replace(create_report(name), **fields) for name in "abc")).blockers

    assert list_blockers(full=["one"]) == ["full cannot store a model: No space"]
    assert list_blockers(full=["one"], other=["one", "two"]) == []


def test_complete_index_is_reported_as_built_without_a_quorum():
    active_build = summarize_site(SITE, [create_report("a", caught_up=False)]).progress.builds[0]
    assert active_build.fraction == 1
