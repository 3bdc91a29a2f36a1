"""Every checker accepts what its guarantee allows, and reports each kind of violation."""

import numpy as np
import pytest

from tests.faults.checkers import CHECKERS
from tests.faults.client import format_content
from tests.faults.corpus import is_private
from tests.faults.example_history import ExampleHistory
from tests.faults.failover import check_failover
from tests.faults.history import NO_RESPONSE

LIVE_TEXTS = ExampleHistory.LIVE_TEXTS
WITH_DELETED = (*LIVE_TEXTS, ("c/deleted", "deleted"))
WITH_OVERWRITTEN = (("a/1", "overwritten"), *LIVE_TEXTS[1:])
SWITCHING_ID = "b/switching-0"
SHARED_TEXT, PRIVATE_TEXT = (
    next(text for text in "abcdefgh" if is_private(SWITCHING_ID, text) == flag) for flag in (False, True)
)
IDENTIFIER_DOCUMENT = ("a/2", "account 4000000000")
ALL_UNDER_VERSION_1 = {document_id: 1 for document_id, _ in LIVE_TEXTS}


@pytest.fixture
def history(tmp_path):
    return ExampleHistory(tmp_path)


def revive_by_late_duplicate(history):
    history.add_put(49, "c/deleted", "deleted", revision=1)
    history.add_search(50, "deleted", texts=WITH_DELETED)


def lower_revision(history):
    history.add_put(50, "a/1", "newer", revision=2)


def make_versions_indistinguishable(history):
    history.write_weights(2, seed=1)


def add_inspection(history, kind, **response):
    history.add(kind, 50, {"process": "a-node-0"}, response, url="")


def add_leak(history, content):
    add_inspection(history, "contents", matches=[{"owner": "b", "content": content, "path": "file"}])


def refuse_searches(history):
    history.find("stage", 1000).end = 1010
    for _ in range(100):
        history.add("search", 1001, {}, {}, status=503)


def answer_batches_only(history):
    refuse_searches(history)
    for _ in range(100):
        history.add_search(1001, "first").is_batch_entry = True


def answer_filtered_searches_only(history):
    refuse_searches(history)
    for _ in range(100):
        history.add_search(1001, "first").request["filter"] = {}


def lengthen_fault_stage(history):
    history.find("stage", 1000).end = 1300


def disclose(history, **fields):
    history.add_search(50, "second").response["hits"][0].update(fields)


def truncate_list_with_full_recall(history):
    """The list has k hits, and the worst document replaces the second best."""
    history.parameters.has_full_recall = True
    record = history.add_search(50, "first")
    record.request |= {"exact": False, "k": len(LIVE_TEXTS) - 1}
    del record.response["hits"][1]


def omit_from_approximate_search(history):
    history.add_search(50, "other", texts=LIVE_TEXTS[:2]).request["exact"] = False


def omit_own_text_from_approximate_search(history):
    history.add_search(50, "first", texts=LIVE_TEXTS[1:]).request["exact"] = False


def refuse_covered_search(history):
    record = history.add_search(50, "first", texts=())
    record.status, record.response["code"] = 503, "insufficient_coverage"


def get_own_hit(history):
    return history.add_search(50, "first").response["hits"][0]


def answer_with_hits_of_another_query(history):
    history.add_search(50, "first").request["query"] = "second"


def add_private_document(history, document_id, is_returned):
    history.add_put(3, document_id, "private", revision=3)
    texts = [*LIVE_TEXTS, (document_id, "private")] if is_returned else LIVE_TEXTS
    history.add_search(50, "private", texts=texts)


def search_after_private_put(history, start, returned_text):
    history.add_put(48, SWITCHING_ID, SHARED_TEXT, revision=1)
    history.add_put(49, SWITCHING_ID, PRIVATE_TEXT, revision=2)
    history.add_search(start, returned_text, texts=[*LIVE_TEXTS, (SWITCHING_ID, returned_text)])


def get_without_private_flag(history):
    history.add_put(49, SWITCHING_ID, PRIVATE_TEXT, revision=2)
    history.add_get(50, SWITCHING_ID, PRIVATE_TEXT, revision=2)


def search_identifier(history, returned_ids):
    """Return the identifier hits, which are those of the hits whose id is in `returned_ids`."""
    history.add_put(6, *IDENTIFIER_DOCUMENT, revision=3)
    history.records.remove(history.find("search", 46))
    response = history.add_search(
        50, IDENTIFIER_DOCUMENT[1], texts=[*LIVE_TEXTS, IDENTIFIER_DOCUMENT]
    ).response
    response["identifier_hits"] = [dict(hit) for hit in response["hits"] if hit["id"] in returned_ids]
    response |= {"identifiers": ["4000000000"], "identifier_sites": [{"site": "a", "document_count": 1}]}
    return response["identifier_hits"]


def apply_refused_put(history):
    history.add_put(50, "a/1", "refused", revision=None, status=429)
    history.add_get(51, "a/1", "refused", revision=3)


def wait_for_paused_site(history, paused_name="b-node-0", missing_site="b", status=200, **fields):
    history.add("fault", 49, {"type": "pause_process"}, {"names": [paused_name]}, url="").end = 60
    for _ in range(20):
        record = history.add_search(50, "first", missing_sites=[missing_site])
        record.end, record.status = 51, status
        record.response.update({"took_ms": 950} | fields)


def mask_part_of_the_table(history):
    change = np.zeros((4096, 16))
    change[1000:1064] = 0.35 / 4
    history.shift_weights(2, 1, change)


def commit_round_with_simple_majority(history):
    history.parameters.site_names = [*history.parameters.site_names, "d", "e"]


def commit_round_with_abstentions(history, abstaining_sites, further_sites="de"):
    history.parameters.site_names = [*history.parameters.site_names, *further_sites]
    history.parameters.abstaining_sites = list(abstaining_sites)


def commit_round_of_two_sites(history):
    """Two contributors are over two thirds of the remaining sites, but each learns the other's update."""
    history.parameters.abstaining_sites = ["c"]
    history.find("round", 12).response.update(contributors=["a", "b"], statistics_contributors=["a", "b"])


def grow_long_row(history):
    history.shift_weights(1, 1, np.eye(4096, 16))
    history.shift_weights(2, 1, 0.3 * np.eye(4096, 16))


VIOLATIONS = [
    ("P1", "latest acknowledged", lambda history: history.add_get(50, "b/1", None)),
    ("P1", "latest acknowledged", lambda history: history.add_get(3, "a/1", "overwritten", revision=1)),
    ("P1", "latest acknowledged", lambda history: history.add_get(50, "a/1", "never written", revision=9)),
    ("P1", "latest acknowledged", apply_refused_put),
    ("P1", "private flag", get_without_private_flag),
    ("P1", "two revisions", lambda history: history.add_put(50, "a/1", "first", revision=3)),
    ("P1", "revision=2 after 2", lower_revision),
    ("P1", "document_count", lambda history: history.add_site_status(1003, document_count=7)),
    (
        "P2",
        "not found by its own text",
        lambda history: history.add_search(50, "first", texts=LIVE_TEXTS[1:]),
    ),
    ("P2", "not found by its own text", omit_own_text_from_approximate_search),
    ("P2", "overwritten", lambda history: history.add_search(50, "other", texts=WITH_OVERWRITTEN)),
    ("P3", "search returned", lambda history: history.add_search(45.2, "deleted", texts=WITH_DELETED)),
    ("P3", "search returned", revive_by_late_duplicate),
    ("P3", "get returned", lambda history: history.add_get(45.2, "c/deleted", "deleted", revision=1)),
    (
        "P4",
        "matches no write",
        lambda history: history.add_search(50, "x", scoring_versions=ALL_UNDER_VERSION_1),
    ),
    ("P4", "matches no write", lambda history: history.add_search(50, "x", texts=[("a/unknown", "text")])),
    ("P4", "matches no write", answer_with_hits_of_another_query),
    ("P4", "matches no write", lambda history: get_own_hit(history).update(format_content("second"))),
    ("P4", "matches no write", lambda history: search_identifier(history, ["a/2"])[0].update(score=0.5)),
    ("P4", "no downloadable", lambda history: history.add_search(50, "x").response.update(model_version=3)),
    ("P4", "matches no write", lambda history: search_identifier(history, ["a/2"])[0].update(dense_score=2)),
    (
        "P4",
        "matches no write",
        lambda history: history.add_search(50, "first").response["hits"][0].update(score=1),
    ),
    ("P4", "would show in the scores", make_versions_indistinguishable),
    ("P5", "version=1 was reported after", lambda history: history.add_search(50, "first", version=1)),
    ("P5", "version=1 was reported after", lambda history: history.add_site_status(50, active_version=1)),
    ("P5", "min_version=3", lambda history: history.add_search(50, "first").request.update(min_version=3)),
    ("P6", "no longer listed", lambda history: history.add_models(50, versions=[1])),
    ("P6", "sha256=other", lambda history: history.add("weights", 50, {"version": 2}, {"sha256": "other"})),
    ("P6", "not found", lambda history: history.add("weights", 50, {"version": 1}, {}, status=404)),
    (
        "P6",
        "sha256=digest-1",
        lambda history: history.add("rollback", 50, {"version": 1}, {"model_version": 2}),
    ),
    ("P7", "issued twice", lambda history: history.add("start_round", 50, {}, {"round": 1}, status=202)),
    ("P7", "is running after", lambda history: history.add_round(43, state="running")),
    ("P7", "has changed", lambda history: history.add_round(50, state="failed")),
    ("P7", "two versions", lambda history: history.add_models(50, versions=[1, 2, 3])),
    ("P7", "contributors=", lambda history: history.add_round(11.5, contributors=["a", "b", "c", "c"])),
    ("P7", "contributors=", lambda history: history.add_round(11.5, contributors=["a", "b"])),
    ("P7", "contributors=", lambda history: history.add_round(11.5, statistics_contributors=["a", "b"])),
    ("P7", "contributors=", commit_round_with_simple_majority),
    ("P7", "contributors=", commit_round_of_two_sites),
    ("P7", "contributors=", lambda history: commit_round_with_abstentions(history, "c", "d")),
    ("P7", "contributors=", lambda history: commit_round_with_abstentions(history, "f", "def")),
    ("P7", "has changed", lambda history: history.add_round(50, statistics_contributors=[])),
    ("P7", "although no site", lambda history: history.add_round(11.5, statistics_contributors=[])),
    ("P7", "although it skipped", lambda history: history.add_round(11.5, training_skip_reason="no pairs")),
    (
        "P7",
        "not those that counted",
        lambda history: history.add_round(11.5, training_skip_reason="no pairs", statistics_contributors=[]),
    ),
    ("P7", "norm=", lambda history: history.write_weights(2, seed=2, scale=1)),
    ("P7", "changed a row", lambda history: history.shift_weights(2, 1, np.eye(4096, 16))),
    ("P7", "all rows equally", lambda history: history.shift_weights(2, 1, 0.05)),
    ("P7", "consecutive rows", mask_part_of_the_table),
    ("P7", "grow beyond", grow_long_row),
    ("P7", "counted 6 sampled", lambda history: history.write_weights(2, seed=2, document_count=15)),
    ("P8", "lacks its text", lambda history: get_own_hit(history).pop("text")),
    ("P8", "lacks its text", lambda history: get_own_hit(history).update(metadata={"copy": "second"})),
    (
        "P8",
        "omits ids=['a/restricted-0']",
        lambda history: add_private_document(history, "a/restricted-0", False),
    ),
    ("P8", "exact search omits", lambda history: history.add_search(50, "other", texts=LIVE_TEXTS[:3])),
    ("P8", "exact search omits", truncate_list_with_full_recall),
    ("P8", "fewer than k hits", omit_from_approximate_search),
    ("P8", "omits ids=['a/2']", lambda history: search_identifier(history, [])),
    ("P8", "does not contain", lambda history: search_identifier(history, ["a/2", "b/1"])),
    ("P8", "lacks its text", lambda history: search_identifier(history, ["a/2"])[0].pop("text")),
    ("P8", "presence of identifier_hits", lambda history: history.add_search(50, IDENTIFIER_DOCUMENT[1])),
    ("P8", "recall=", omit_from_approximate_search),
    ("P8", "status=200 with 1", lambda history: history.add_search(50, "first", missing_sites=["b", "c"])),
    ("P8", "status=503 with 3", refuse_covered_search),
    (
        "P8",
        "does not agree",
        lambda history: history.add_search(50, "x").response["coverage"].update(fraction=0),
    ),
    ("P8", "out of order", lambda history: history.add_search(50, "first").response["hits"].reverse()),
    ("P9", "discloses", lambda history: disclose(history, text="second")),
    ("P9", "discloses", lambda history: disclose(history, metadata={"copy": "second"})),
    ("P9", "the private id", lambda history: add_private_document(history, "b/restricted-0", True)),
    ("P9", "was read at", lambda history: history.add_get(50, "b/1", "second", revision=2, site="a")),
    ("P9", "holds text", lambda history: add_leak(history, "text")),
    ("P9", "holds vector", lambda history: add_leak(history, "vector")),
    ("P9", "saved as private", lambda history: search_after_private_put(history, 49.2, SHARED_TEXT)),
    ("P9", "saved as private", lambda history: search_after_private_put(history, 49.05, PRIVATE_TEXT)),
    ("P9", "discloses", lambda history: search_identifier(history, ["b/1"])[0].update(text="second")),
    ("P10", "index_versions", lambda history: history.add_site_status(50, index_versions=[1, 2, 3])),
    ("P10", "3 indexes", lambda history: add_inspection(history, "indexes", digests=["1", "2", "3"])),
    ("P10", "only some hits", lambda history: history.add_search(50, "x", scoring_versions={"b/1": 1})),
    (
        "recovery",
        "stage=recovery",
        lambda history: history.find("stage", 1001).response.update(is_complete=False),
    ),
    ("deadlines", "took_ms=2100", lambda history: wait_for_paused_site(history, took_ms=2100)),
    ("deadlines", "no response", lambda history: wait_for_paused_site(history, code="TimeoutError")),
    ("deadlines", "20 of 20", lambda history: wait_for_paused_site(history, took_ms=1005)),
    ("deadlines", "20 of 20", lambda history: wait_for_paused_site(history, missing_site="a")),
    ("deadlines", "20 of 20", lambda history: wait_for_paused_site(history, status=503, code="timeout")),
    ("progress", "without Retry-After", lambda history: history.add("get", 50, {}, {}, status=429)),
    ("progress", "without a problem's code", lambda history: history.add("get", 50, {}, {}, status=503)),
    ("recovery", "exited", lambda history: add_inspection(history, "unexpected_exit", names=["a-node-0"])),
    ("recovery", "did not start", lambda history: add_inspection(history, "fault", names=[], start_error="")),
    ("progress", "answered 0 requests of kind=search", refuse_searches),
    ("progress", "site=a answered 0 requests of kind=search", answer_batches_only),
    ("progress", "site=a answered 0 requests of kind=search", answer_filtered_searches_only),
    ("progress", "no request with terms", lengthen_fault_stage),
    ("progress", "was answered with content", lengthen_fault_stage),
    ("progress", "cutovers=0", lambda history: history.records.remove(history.find("search", 5))),
    (
        "progress",
        "no search has verified",
        lambda history: history.records.remove(history.find("search", 46)),
    ),
    ("progress", "cutovers=0", lambda history: history.find("search", 5).request.update(filter={})),
    ("progress", "no search has", lambda history: history.find("search", 46).request.update(filter={})),
    ("progress", "status=500", lambda history: history.add("search", 50, {}, {}, status=500)),
]

ALLOWED_CHANGES = {
    "none": lambda history: None,
    "search concurrent with a delete": lambda history: history.add_search(45.05, "x", texts=WITH_DELETED),
    "old value within 30 s": lambda history: history.add_search(
        31, "x", texts=[*WITH_OVERWRITTEN, WITH_DELETED[-1]]
    ),
    "absent within 30 s": lambda history: history.add_search(31, "first", texts=()),
    "listed site without hits": lambda history: history.add_search(50, "second", missing_sites=["b"]),
    "another site's private document": lambda history: add_private_document(history, "b/restricted-0", False),
    "search concurrent with a private put": lambda history: search_after_private_put(
        history, 49.05, SHARED_TEXT
    ),
    "identifier hits": lambda history: search_identifier(history, ["a/2"]),
    "partial answers in time": wait_for_paused_site,
    "late answers of a paused gateway": lambda history: wait_for_paused_site(
        history, "a-gateway-0", took_ms=9000
    ),
    "concurrent older version": lambda history: history.add_search(46.05, "first", version=1),
    "unconfirmed version": lambda history: history.add_site_status(50, active_version=None),
    "unacknowledged put takes effect": lambda history: (
        history.add_put(50, "a/1", "unknown outcome", revision=None, status=NO_RESPONSE),
        history.add_get(60, "a/1", "first", revision=2),
        history.add_get(70, "a/1", "unknown outcome", revision=3),
    ),
}


@pytest.mark.parametrize(("checker_name", "expected_message", "change"), VIOLATIONS)
def test_violation_is_reported(history, checker_name, expected_message, change):
    change(history)
    messages = history.list_messages(CHECKERS[checker_name])
    assert any(expected_message in message for message in messages), messages


def test_every_checker_has_a_violation_test():
    checkers_with_own_module = {
        "cursors",
        "listings",
        "tokens",
        "backups",
        "audit_trail",
        "conditions",
        "access",
        "identifiers",
        "confirmations",
        "policy",
        "erasure",
        "ranking",
        "moves",
        "upgrades",
    }
    assert {checker_name for checker_name, _, _ in VIOLATIONS} | checkers_with_own_module == set(CHECKERS)


@pytest.mark.parametrize("change_name", ALLOWED_CHANGES)
def test_allowed_behaviour_is_accepted(history, change_name):
    ALLOWED_CHANGES[change_name](history)
    assert [message for checker in CHECKERS.values() for message in history.list_messages(checker)] == []


@pytest.mark.parametrize("change_name", ["old value within 30 s", "absent within 30 s"])
def test_lower_staleness_bound_is_enforced(history, change_name):
    ALLOWED_CHANGES[change_name](history)
    assert history.list_messages(CHECKERS["P2"], staleness_s=2.75)


def test_slow_or_visible_failover_is_reported(history):
    for fault_type in ("kill_replicas", "kill_coordinator"):
        history.add("fault", 44, {"type": fault_type}, {"names": ["old"]}).end = 60
    history.add_put(44, "a/1", "retried", revision=None, status=503)
    history.add_put(48, "a/1", "retried", revision=3)
    history.add_search(50, "first", missing_sites=["b"])
    history.add("coordinator_status", 55, {}, {"leader": "new"})
    assert history.list_messages(check_failover) == [
        "1 searches failed or were partial during kill_replicas",
        "a put waited for 4.1 s",
        "1 searches failed or were partial during kill_coordinator",
        "the coordinator failover took 11.1 s",
    ]


def test_abstaining_sites_do_not_count_toward_the_threshold(history):
    commit_round_with_abstentions(history, "de")
    assert history.list_messages(CHECKERS["P7"]) == []
