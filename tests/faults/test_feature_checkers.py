"""Planted violations for cases, flags, identifier counts, policies, erasure, confirmations and recall."""

import pytest

from tests.faults.checkers import CHECKERS
from tests.faults.client import format_document
from tests.faults.corpus import ACCESS_GROUP, INHERITED_FLAG_WORD, INHERITING_GROUP, is_private
from tests.faults.example_history import SITE_NAMES, ExampleHistory
from tests.faults.history import NO_RESPONSE

LIVE_TEXTS = ExampleHistory.LIVE_TEXTS
# Case 1 has two chunks at the asking site, and two at site b, which does not release `case_id`.
CHUNKS = {name: f"{name} casefile1" for name in ("a/chunk-0", "a/chunk-1", "b/chunk-0", "b/chunk-1")}
IDENTIFIER = "4000000000"
HOLDERS = {name: f"{name} {IDENTIFIER}" for name in ("a/x", "b/x", "b/y", "b/restricted-x")}
INHERITING_ID = f"b/{INHERITING_GROUP}-0"
INHERITING_TEXT = next(
    text for prefix in "nopqrstu" if is_private(INHERITING_ID, text := f"{prefix} {INHERITED_FLAG_WORD}")
)


@pytest.fixture
def history(tmp_path):
    return ExampleHistory(tmp_path)


def add_documents(history, texts):
    """They must be searchable at time 50, but not in the example's search at time 46."""
    for document_id, text in texts.items():
        history.add_put(18, document_id, text, revision=3)


def search_case(history, returned_ids, **fields):
    add_documents(history, CHUNKS)
    texts = [*LIVE_TEXTS, *((name, CHUNKS[name]) for name in returned_ids)]
    history.add_search(50, CHUNKS["a/chunk-0"], texts=texts).request |= fields


def search_grouped(history, *returned_ids):
    search_case(history, returned_ids, group_by="case_id")


def search_deleted_case(history, *returned_ids):
    history.add("case_delete", 49, {"key": "case", "texts": {"a/chunk-0": None}}, {})
    search_case(history, returned_ids)


def share_after_put_without_flag(history):
    assert "private" not in format_document(INHERITING_ID, INHERITING_TEXT)
    history.add_put(49, INHERITING_ID, INHERITING_TEXT, revision=2)
    history.add_get(50, INHERITING_ID, INHERITING_TEXT, revision=2)
    history.add_search(50, INHERITING_TEXT, texts=[*LIVE_TEXTS, (INHERITING_ID, INHERITING_TEXT)])


def search_holders(history, counts, deletion_start=None, identifiers=(IDENTIFIER,), missing_sites=()):
    """The only hit of this search with k=1 is at site a. Site b has two shared matches and a private one."""
    add_documents(history, HOLDERS)
    if deletion_start:
        history.add("delete", deletion_start, {"key": "holder", "texts": {"b/x": None}}, {}, site="b")
    record = history.add_search(
        50, HOLDERS["a/x"], texts=[("a/x", HOLDERS["a/x"])], missing_sites=missing_sites
    )
    record.request["k"] = 1
    record.response |= {
        "identifiers": list(identifiers),
        "identifier_hits": record.response["hits"],
        "identifier_sites": [{"site": site, "document_count": count} for site, count in counts.items()],
    }


def read_policy(history, start, revision, field_names, blocked_sites=()):
    response = {"revision": revision, "released_fields": field_names, "blocked_sites": list(blocked_sites)}
    return history.add("policy_read", start, {}, response, site="c")


def change_policy(history, start, revision, field_names, blocked_sites=(), status=200, **fields):
    """Site c initially has revision 1, which releases `kind`."""
    read_policy(history, 0, 1, ["kind"])
    record = read_policy(history, start, revision, field_names, blocked_sites)
    record.kind, record.status = "policy_change", status
    record.request = {"released_fields": field_names, "block_sites": list(blocked_sites)} | fields


def search_after_change(history, start, blocked_sites=(), status=200, **fields):
    """The change at time 49 withdraws `kind`, and the hit of site c still has that field."""
    change_policy(history, 49, 2, ["change_1"], blocked_sites, status)
    history.add_search(start, "first").request |= fields


def refuse_search(history, blocked_sites):
    change_policy(history, 49, 2, ["change_1"], blocked_sites)
    history.add_search(50, "first", missing_sites=["c"]).response["missing_sites"][0]["reason"] = "refused"


def apply_unanswered_change(history, *revisions):
    change_policy(history, 49, None, ["change_1"], status=NO_RESPONSE)
    change_policy(history, 53, 3, ["change_2"])
    for revision in revisions:
        read_policy(history, 50 + revision, revision, ["change_1"])


def add_fault(history, start, end, names, fault_type="kill_process"):
    history.add("fault", start, {"type": fault_type}, {"names": names}, url="").end = end


def add_erasure(history, end=55, paths=(), fault=(10, 11, ["a-node-0"]), has_receipt=True):
    add_fault(history, *fault)
    response = {"paths_before": {"a-node-0": ["log"]}}
    if has_receipt:
        response |= {"receipt": {"site": "a"}, "paths_after": {"a-node-0": list(paths)}}
    history.add("erasure", 50, {"id": "a/canary-0"}, response, url="").end = end


def search_own_site(history, start=50):
    record = history.add_search(start, "first", texts=LIVE_TEXTS[:1])
    record.request["filter"] = {"site": ["a"]}
    record.response["coverage"] = {"fraction": 1.0, "covered_site_count": 1, "site_count": 1}
    return record


def refuse_own_site(history, unconfirmed_sites, stopped_sites=None):
    """With `stopped_sites`, enough searches are refused to judge their share."""
    history.parameters.min_coverage = 1.0
    entries = [{"site": site, "reason": "timeout"} for site in unconfirmed_sites]
    if stopped_sites:
        add_fault(history, 49, 55, [f"{site}-node-0" for site in stopped_sites])
    for _ in range(20 if stopped_sites else 1):
        record = search_own_site(history)
        record.status, record.retry_after = 503, "1"
        record.response = {"code": "version_unconfirmed", "unconfirmed_sites": entries}


VIOLATIONS = [
    ("P3", "deleted id=a/chunk-0", lambda history: search_deleted_case(history, *CHUNKS)),
    ("P8", "omits ids=['a/chunk-1']", lambda history: search_deleted_case(history, "b/chunk-0", "b/chunk-1")),
    ("conditions", "two hits of one case", lambda history: search_grouped(history, *CHUNKS)),
    ("P8", "omits ids=['a/chunk-0']", lambda history: search_grouped(history, *list(CHUNKS)[1:])),
    ("P8", "omits ids=['a/chunk-0']", lambda history: search_grouped(history, "b/chunk-0", "b/chunk-1")),
    ("P8", "omits ids=['b/chunk-1']", lambda history: search_grouped(history, "a/chunk-0", "b/chunk-0")),
    ("P1", "private flag", share_after_put_without_flag),
    ("P9", "saved as private", share_after_put_without_flag),
    ("identifiers", "=0 of site=b, expected 2 to 2", lambda history: search_holders(history, {"a": 1})),
    ("identifiers", "=1 of site=b", lambda history: search_holders(history, {"a": 1, "b": 1})),
    ("identifiers", "=3 of site=b", lambda history: search_holders(history, {"a": 1, "b": 3})),
    ("identifiers", "=1 of site=c", lambda history: search_holders(history, {"a": 1, "b": 2, "c": 1})),
    ("identifiers", "expected 1 to 1", lambda history: search_holders(history, {"a": 1, "b": 2}, 49)),
    (
        "identifiers",
        "expected 0 to 0",
        lambda history: search_holders(history, {"b": 2}, missing_sites=["b"]),
    ),
    ("identifiers", "without documents", lambda history: search_holders(history, {"a": 1, "b": 2, "c": 0})),
    ("identifiers", "identifiers=[]", lambda history: search_holders(history, {"a": 1, "b": 2}, None, ())),
    ("P9", "discloses", lambda history: search_after_change(history, 50)),
    (
        "conditions",
        "expected ['b', 'c']",
        lambda history: search_after_change(history, 50, filter={"kind": 5}),
    ),
    ("policy", "served the blocked", lambda history: search_after_change(history, 50, ["a"])),
    ("policy", "refused the unblocked", lambda history: refuse_search(history, ["b"])),
    (
        "policy",
        "refused the unblocked",
        lambda history: history.add("access_request", 50, {"site": "c"}, {}, 403),
    ),
    ("policy", "applied twice", lambda history: apply_unanswered_change(history, 2, 4)),
    ("policy", "after only 2 changes", lambda history: apply_unanswered_change(history, 4)),
    ("policy", "two policies", lambda history: apply_unanswered_change(history, 3)),
    ("policy", "no accepted change", lambda history: read_policy(history, 50, 1, ["kind", "amount"])),
    ("policy", "if_revision=0", lambda history: change_policy(history, 50, 2, ["change_1"], if_revision=0)),
    (
        "policy",
        "revision=1 after 2",
        lambda history: (change_policy(history, 49, 2, ["change_1"]), read_policy(history, 50, 1, ["kind"])),
    ),
    ("erasure", "after the receipt", lambda history: add_erasure(history, paths=["log"])),
    (
        "erasure",
        "after the receipt",
        lambda history: add_erasure(
            history, paths=["log"], fault=(47, 49, ["a-node-0"], "roll_back_node_disk")
        ),
    ),
    ("erasure", "no receipt", lambda history: add_erasure(history, has_receipt=False)),
    ("erasure", "waited for 70 s", lambda history: add_erasure(history, 120, fault=(60, 110, ["b-node-0"]))),
    ("confirmations", "does not explain", lambda history: refuse_own_site(history, "b")),
    ("confirmations", "does not explain", lambda history: refuse_own_site(history, "bb")),
    ("confirmations", "does not explain", lambda history: refuse_own_site(history, "bx")),
    ("confirmations", "20 of 20 searches", lambda history: refuse_own_site(history, "bc", stopped_sites="b")),
    (
        "P5",
        "version=1 was reported",
        lambda history: search_own_site(history).response.update(model_version=1),
    ),
]
ALLOWED_CHANGES = {
    "case deletion with an exception": lambda history: search_deleted_case(history, *list(CHUNKS)[1:]),
    "best hit of a case": lambda history: search_grouped(history, "a/chunk-0", "b/chunk-0", "b/chunk-1"),
    "holder without a hit": lambda history: search_holders(history, {"a": 1, "b": 2}),
    "count before a concurrent delete": lambda history: search_holders(history, {"a": 1, "b": 2}, 50),
    "count after a concurrent delete": lambda history: search_holders(history, {"a": 1, "b": 1}, 50),
    "search concurrent with a block": lambda history: search_after_change(history, 49.05, ["a"]),
    "unanswered block": lambda history: search_after_change(history, 50, ["a"], NO_RESPONSE),
    "refusal of a blocked member": lambda history: refuse_search(history, ["a"]),
    "unanswered change applied once": lambda history: apply_unanswered_change(history, 2),
    "complete erasure": add_erasure,
    "erasure that waits for a node": lambda history: add_erasure(history, 120, fault=(60, 110, ["a-node-0"])),
    "disk restored during an erasure": lambda history: add_erasure(
        history, paths=["log"], fault=(51, 56, ["a-node-0"], "roll_back_node_disk")
    ),
    "refusal without a majority": lambda history: refuse_own_site(history, "bc", stopped_sites="bc"),
}


@pytest.mark.parametrize(("checker_name", "expected_message", "change"), VIOLATIONS)
def test_violation_is_reported(history, checker_name, expected_message, change):
    change(history)
    messages = history.list_messages(CHECKERS[checker_name])
    assert any(expected_message in message for message in messages), messages


@pytest.mark.parametrize("change_name", ALLOWED_CHANGES)
def test_allowed_behaviour_is_accepted(history, change_name):
    ALLOWED_CHANGES[change_name](history)
    assert [message for checker in CHECKERS.values() for message in history.list_messages(checker)] == []


@pytest.mark.parametrize(
    ("kind", "query", "fields"),
    [
        ("rare topic", "rare text", {}),
        ("site filter", "other", {"filter": {"site": SITE_NAMES}}),
        ("group_by", "other", {"group_by": "case_id"}),
        ("k=1", "other", {}),
    ],
)
def test_other_queries_do_not_hide_the_low_recall_of_one_kind(history, kind, query, fields):
    history.add_put(49, f"a/{ACCESS_GROUP}-0", "rare text", revision=1)
    for _ in range(150):
        history.add_search(50, "first").request["exact"] = False
    for _ in range(20):
        record = history.add_search(50, query)
        record.request |= {"exact": False, "k": 1} | fields
        del record.response["hits"][:-1]
    messages = history.list_messages(CHECKERS["P8"])
    assert f"recall=0.000 of kind={kind!r} is below 0.95" in messages
    assert not any("plain" in message for message in messages)
