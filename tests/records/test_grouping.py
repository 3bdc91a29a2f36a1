"""`group_by` joins the chunks of a record without a case, and never a record and the case of its id."""

import pytest

from tenbridge.limits import MAX_RECORD_CHUNKS
from tenbridge.protocol.chunk_ids import get_record_id
from tenbridge.terms.scan import MAX_READ_COUNT
from tests.records.support import create_caseless_lines, create_chunks, find_hit_ids


@pytest.fixture(params=["site-00", "site-01"])
def analyst(request, cluster):
    cluster.create_client(role="admin").change_policy(released_fields=["case_id"])
    return cluster.create_client(request.param)


def test_records_and_cases_are_separate_groups(loader, analyst):
    loader.put_document("21", chunks=create_chunks("groupword", 30))
    loader.put_documents(create_caseless_lines("22", "groupword", "22", 30))
    for case_id in (21, 22):
        lines = [
            {"id": f"case{case_id}#{index}", "chunks": ["groupword"] * 10, "metadata": {"case_id": case_id}}
            for index in range(5)
        ]
        loader.put_documents(lines)
    hit_ids = find_hit_ids(analyst, "groupword", group_by="case_id")
    assert [each.partition("#")[0] for each in hit_ids] == ["21", "22", "case21", "case22"]
    hit_ids = find_hit_ids(analyst, "groupword", filter={"case_id": "22"})
    assert {each.partition("#")[0] for each in hit_ids} == {"case22"}


def test_long_records_stay_within_the_read_limit(cluster, loader):
    # Each of the two shards would exceed the limit if it read every chunk.
    ids = [f"tome-{index}" for index in range(2 * (MAX_READ_COUNT // MAX_RECORD_CHUNKS + 1))]
    loader.put_documents({"id": each, "chunks": ["tomeword"] * MAX_RECORD_CHUNKS} for each in ids)
    hit_ids = find_hit_ids(cluster.create_client(), "tomeword", group_by="case_id")
    assert sorted(map(get_record_id, hit_ids)) == sorted(ids)
    loader.delete_documents(ids)
