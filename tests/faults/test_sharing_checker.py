"""The checker of share filters accepts either side of a concurrent change, and reports each violation."""

from types import SimpleNamespace

import pytest

from tests.faults.checkers.sharing import DEFAULT_POLICY, check_sharing
from tests.faults.history import History, Parameters, Record


def create_change(kind, start, **request):
    return Record(kind, start, start + 1, "owner", status=200, request=request | {"key": start})


def create_search(start, *ids, document_count=None, **request):
    hits = [{"site": "owner", "id": each} for each in ids]
    holders = [{"document_count": document_count or len(ids)}]
    response = {"hits": hits, "identifier_hits": hits, "identifier_sites": holders, "missing_sites": []}
    request = {"owner": "owner"} | request
    return Record(
        "sharing_search", start, start + 1, "member", status=200, request=request, response=response
    )


def create_request(start, document_id, status=200):
    request = {"owner": "owner", "id": document_id}
    return Record("sharing_request", start, start + 1, "member", "", status, request, {"state": "pending"})


def create_fault_stage(start, end):
    return Record("stage", start, end, request={"name": "faults"}, response={"is_complete": True})


RECORDS = [
    create_change("sharing_write", 0, id="high", tier="high", private=None, chunk_count=1),
    create_change("sharing_write", 2, id="low", tier="low", private=False, chunk_count=1),
    create_change(
        "sharing_policy",
        50,
        **DEFAULT_POLICY | {"share_filters": {"*": {"tier": ["high"]}}, "default_private": True},
    ),
    create_change("sharing_write", 52, id="new", tier="high", private=None),
    create_search(50.5, "high", "low"),
    create_search(50.5, "high"),
    create_search(100, "high"),
    create_request(100, "high"),
    create_request(100, "low", 404),
]


@pytest.mark.parametrize(
    ("records", "expected_message"),
    [
        ([], None),
        ([create_fault_stage(0, 105)], None),
        ([create_fault_stage(30, 45)], "the run has no forbidden_hits under faults"),
        ([create_fault_stage(0, 90)], "the run has no open_requests under faults"),
        ([create_request(100, "high", 500)], "kind=sharing_request has the undocumented status=500"),
        ([create_search(100, "high", "low#chunk=2")], "the hidden id=low#chunk=2 of site=owner is a hit"),
        ([create_search(100, "high", "new")], "the hidden id=new of site=owner is a hit"),
        ([create_search(100)], "the shared id=high is no hit"),
        (
            [create_search(100, "high", document_count=2)],
            "the count of an identifier's holders differs from its hits",
        ),
        ([create_request(100, "low")], "a request for the hidden id=low is open"),
        ([create_request(100, "high", 404)], "a request for the shared id=high got 404"),
        (
            [
                create_change("sharing_write", 110, id="high", tier="low", private=None),
                create_search(112, "high"),
            ],
            "the hidden id=high of site=owner is a hit",
        ),
        (
            [
                create_change("sharing_policy", 110, **DEFAULT_POLICY | {"require_purpose": True}),
                create_search(112, "high", "low"),
            ],
            "site=owner served a search without a purpose",
        ),
    ],
)
def test_history_is_checked(records, expected_message):
    history = History([*RECORDS, *records], Parameters(["owner", "member"], 1, 1, 0), None)
    violations = check_sharing(SimpleNamespace(history=history, figures={}, staleness_s=30))
    assert {message for message, _ in violations} == {expected_message} - {None}
