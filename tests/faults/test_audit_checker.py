"""The checker of audit logs accepts only the documented losses, and reports each violation."""

from types import SimpleNamespace

import pytest

from tests.faults.checkers.audit_trail import check_audit_trail
from tests.faults.history import History, Parameters, Record

GATEWAY, NODE = "a-gateway-0", "b-node-1"


class AuditedHistory:
    """Site a searches at time 10, and then reads, writes and changes its policy. Each request takes 20 ms."""

    def __init__(self):
        self.records = []
        self.logs = {name: {"entries": [], "lines_with_text": []} for name in (GATEWAY, NODE)}
        self.add_search(10)
        for start, kind in enumerate(("get", "put", "policy_change"), 11):
            self._add_request(kind, start, {})
            self._add_entry(GATEWAY, "request", start, status=200)
        self._add_entry(GATEWAY, "write_attempt", 12)
        self._add_entry(GATEWAY, "policy_change", 13)
        self._add_request("access_read", 14, {"site": "b", "content": {"text": "approved"}})
        self._add_entry(GATEWAY, "access_content_read", 14)
        self._add_entry(NODE, "access_content_served", 14)
        self._add_request("watch_events", 15, {"events": [{"site": "b", "id": "watched"}]})
        self._add_entry(GATEWAY, "request", 15, status=200)
        self._add_entry(NODE, "foreign_watch", 0, site="a", hit_ids=["watched"])

    def add_search(self, start):
        hits = [{"site": "a", "id": "own"}, {"site": "b", "id": "foreign"}]
        self._add_request("search", start, {"hits": hits, "missing_sites": []})
        self._add_entry(GATEWAY, "request", start, status=200, own_ids=["own"])
        self._add_entry(NODE, "foreign_search", start, site="a", purpose=None, hit_ids=["foreign"])

    def add_fault(self, fault_type, name, start, end, **details):
        response = {"names": [name], **details}
        self.records.append(Record("fault", start, end, request={"type": fault_type}, response=response))

    def add_kill(self, name, time):
        self.records.append(Record("kill", time, time, response={"names": [name]}))

    def remove_entry(self, name, kind, start):
        self.logs[name]["entries"].remove(self.find_entry(name, kind, start))

    def find_entry(self, name, kind, start):
        entries = self.logs[name]["entries"]
        return next(each for each in entries if (each["kind"], each["request_id"]) == (kind, str(start)))

    def list_messages(self):
        logs = [
            Record("audit_log", site=name[0], request={"process": name}, response=log)
            for name, log in self.logs.items()
        ]
        parameters = Parameters(["a", "b"], 1, 1, 0, gateway_names={"url": GATEWAY})
        history = History([*self.records, *logs], parameters, None)
        analysis = SimpleNamespace(history=history, parameters=parameters, figures={})
        return [message for message, _ in check_audit_trail(analysis)]

    def _add_request(self, kind, start, response):
        self.records.append(
            Record(kind, start, start + 0.02, "a", "url", 200, {}, response, request_id=str(start))
        )

    def _add_entry(self, name, kind, start, **fields):
        self.logs[name]["entries"].append(
            {"kind": kind, "request_id": str(start), "user": "7f", "fields": fields}
        )


def test_complete_logs_are_accepted():
    assert AuditedHistory().list_messages() == []


@pytest.mark.parametrize(
    ("name", "kind", "start", "may_be_lost"),
    [
        (GATEWAY, "request", 10, False),
        (NODE, "foreign_search", 10, False),
        (GATEWAY, "write_attempt", 12, False),
        (GATEWAY, "request", 12, True),
        (GATEWAY, "request", 11, False),
        (GATEWAY, "policy_change", 13, False),
        (GATEWAY, "access_content_read", 14, False),
        (NODE, "access_content_served", 14, False),
        (NODE, "foreign_watch", 0, False),
    ],
)
def test_missing_entry_needs_a_crash_of_its_process_that_may_lose_it(name, kind, start, may_be_lost):
    history = AuditedHistory()
    history.remove_entry(name, kind, start)
    history.add_kill(name, start + 6)
    history.add_kill(NODE if name == GATEWAY else GATEWAY, start + 1)
    history.add_fault("delay_disk_syncs", name, start - 20, start - 10, delay_ms=1000)
    (message,) = history.list_messages()
    assert f"has no kind={kind}" in message
    history.add_kill(name, start + 1)
    assert history.list_messages() == [message]
    history.add_fault("fill_disk", name, start - 1, start + 1)
    assert history.list_messages() == ([] if may_be_lost else [message])


@pytest.mark.parametrize(
    ("name", "kind", "fields", "expected_message"),
    [
        (NODE, "foreign_search", {"hit_ids": ["other"]}, "ids=['foreign']"),
        (NODE, "foreign_search", {"purpose": "other"}, "wrong site, purpose or pseudonym"),
        (NODE, "foreign_search", {"site": "c"}, "wrong site, purpose or pseudonym"),
        (GATEWAY, "request", {"own_ids": []}, "ids=['own']"),
        (GATEWAY, "request", {"status": 503}, "has recorded status=503"),
    ],
)
def test_wrong_entry_is_reported(name, kind, fields, expected_message):
    history = AuditedHistory()
    history.find_entry(name, kind, 10)["fields"] |= fields
    (message,) = history.list_messages()
    assert expected_message in message


@pytest.mark.parametrize(
    ("change", "expected_message"),
    [({"damage": "block 3"}, "is damaged"), ({"lines_with_text": ["~"]}, "holds a text")],
)
def test_defective_log_is_reported(change, expected_message):
    history = AuditedHistory()
    history.logs[NODE] |= change
    (message,) = history.list_messages()
    assert expected_message in message


def test_read_that_is_faster_than_an_fsync_is_reported():
    history = AuditedHistory()
    history.add_fault("delay_disk_syncs", GATEWAY, 10.2, 12, delay_ms=200)
    assert history.list_messages() == ["kind=get was answered before an fsync of delay_ms=200"]


@pytest.mark.parametrize("name", [NODE, GATEWAY])
def test_search_that_is_faster_than_an_fsync_is_reported(name):
    history = AuditedHistory()
    history.add_fault("delay_disk_syncs", name, 5, 11, delay_ms=200)
    assert history.list_messages() == ["kind=search was answered before an fsync of delay_ms=200"]
