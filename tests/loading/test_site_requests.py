"""The requests that a site answers for the loader."""

import hashlib
import os
import time
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import Mock, patch

import pytest
from typer.testing import CliRunner

from tenbridge.cli.documents import app
from tenbridge.client.batching import encode_json
from tenbridge.client.session import create_write
from tenbridge.errors import ConflictError
from tenbridge.loading.pending_writes import PendingWrites
from tenbridge.node.documents.case_deletion import MAX_PAGE_ROWS
from tenbridge.protocol.api import CancellationRequest
from tests.support.documents import read_texts


def send_after_cancellation(client, path, items, content_type="application/x-ndjson"):
    body = b"\n".join(map(encode_json, items))
    call = create_write("POST", path, body, content_type)
    digest = hashlib.sha256(body).hexdigest()
    client.cancel_write(CancellationRequest(call.idempotency_key, path, digest, len(body), len(items)))
    client._run_operation(client._session.fetch_content(call))


@pytest.mark.parametrize(("document_count", "word_count"), [(1, 1), (5_000, 1), (30, 40_000)])
def test_no_part_of_a_cancelled_put_is_applied(client, document_count, word_count):
    ids = [f"cancelled-{index}" for index in range(document_count)]
    with pytest.raises(ConflictError, match="cancelled"):
        send_after_cancellation(
            client, "/v1/documents", [{"id": each, "text": "wire " * word_count} for each in ids]
        )
    assert client.read_documents(ids) == []


def test_cancelled_deletion_deletes_nothing(client):
    client.put_document("kept", "text", {"case_id": "K"})
    with pytest.raises(ConflictError, match="cancelled"):
        send_after_cancellation(
            client, "/v1/deletions", [{"ids": ["kept"], "case_ids": ["K"]}], "application/json"
        )
    assert read_texts(client, "kept") == ["text"]


def test_case_is_listed_in_several_pages(client):
    ids = [f"listed-{index:04}" for index in range(3 * MAX_PAGE_ROWS)]
    client.put_documents(
        {"id": each, "text": "a", "metadata": {"case_id": 7}, "private": each == ids[-1]} for each in ids
    )
    client.put_document("other", "a", {"case_id": [7]})
    assert sorted(each.id for each in client.list_case_documents(["7", "absent"])) == ids
    assert [each.id for each in client.list_case_documents(["7"], private_only=True)] == ids[-1:]


def test_empty_case_id_groups_no_documents(cluster, client):
    client.put_documents({"id": each, "text": "Okafor", "metadata": {"case_id": ""}} for each in "ab")
    analyst = cluster.create_client(role="analyst")
    assert len(analyst.search("Okafor", terms=["Okafor"], group_by="case_id", exact=True).hits) == 2


def test_whole_float_names_the_case_of_its_integer(client):
    client.put_document("float", "a", {"case_id": 78.0})
    client.put_document("fraction", "a", {"case_id": 78.5})
    client.delete_cases([78])
    assert read_texts(client, "float", "fraction") == [None, "a"]


@pytest.mark.parametrize(
    ("value", "case_id"),
    [(1e100, 10**100), (1.2345678901234567e19, 12345678901234567000)],
    ids=["e100", "e19"],
)
def test_large_float_names_the_case_of_its_digits(client, value, case_id):
    client.put_document("large float", "a", {"case_id": value})
    assert [each.case_id for each in client.list_case_documents([str(case_id)])] == [str(case_id)]
    client.delete_cases([str(case_id)])
    assert read_texts(client, "large float") == [None]


def test_load_cancels_the_requests_of_an_interrupted_load_only(client, load_csv):
    pending_writes = PendingWrites("https://another-gateway")
    abandoned, running = (
        create_write(
            "POST", "/v1/documents", encode_json({"id": each, "text": "late"}), "application/x-ndjson"
        )
        for each in ("abandoned", "running")
    )
    with pytest.raises(KeyboardInterrupt), pending_writes.record_call(abandoned):
        raise KeyboardInterrupt
    with pending_writes.record_call(running):
        load_csv("id,text\nabandoned,late\n", "--resume")
        client._run_operation(client._session.fetch_content(running))
    client.delete_document("abandoned")
    with pytest.raises(ConflictError):
        client._run_operation(client._session.fetch_content(abandoned))
    assert read_texts(client, "abandoned", "running") == [None, "late"]


def test_delete_command_cancels_and_records_pending_writes(cluster, client, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))
    body = encode_json({"id": "interrupted", "text": "late"})
    put = create_write("POST", "/v1/documents", body, "application/x-ndjson")
    with pytest.raises(KeyboardInterrupt), PendingWrites("https://gateway").record_call(put):
        raise KeyboardInterrupt
    record_call = PendingWrites.record_call
    with patch.object(PendingWrites, "record_call", autospec=True, side_effect=record_call) as spy:
        result = CliRunner().invoke(app, ["delete", "interrupted", "--directory", str(cluster.directory)])
    assert result.exit_code == 0
    paths = [each.args[1].path for each in spy.call_args_list]
    assert paths[-3:] == ["/v1/deletions", "/v1/cancellations", "/v1/deletions"]
    with pytest.raises(ConflictError):
        client._run_operation(client._session.fetch_content(put))


def test_record_of_another_target_is_cancelled_once_and_kept(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))
    own, other, own_client, other_client = PendingWrites("own"), PendingWrites("other"), Mock(), Mock()
    with pytest.raises(KeyboardInterrupt), own.record_call(create_write("POST", "/v1/documents", b"{}")):
        raise KeyboardInterrupt
    (path,) = tmp_path.rglob("*.json")
    os.utime(path, (time.time() - 86_400,) * 2)
    for pending_writes, client in [(other, other_client)] * 2 + [(own, own_client)] * 2:
        pending_writes.cancel_abandoned_writes(client)
    assert (other_client.cancel_write.call_count, own_client.cancel_write.call_count) == (1, 1)
    assert list(path.parent.iterdir()) == []


def test_put_is_applied_only_if_its_condition_holds(client):
    def put_text(text, if_exists):
        client.put_documents([{"id": "conditional", "text": text, "if_exists": if_exists}])

    with pytest.raises(ConflictError):
        put_text("revived", True)
    put_text("first", False)
    put_text("second", True)
    with pytest.raises(ConflictError):
        put_text("overwritten", False)
    assert read_texts(client, "conditional") == ["second"]


@pytest.mark.parametrize(
    "conditions", [{"case_id": 81}, {"case_id": "81"}, {"city": "M\u00fcnchen"}], ids=ascii
)
def test_filter_matches_both_forms_of_a_case_and_a_name(cluster, client, conditions):
    client.put_document("number", "note", {"case_id": 81, "city": "Mu\u0308nchen"})
    client.put_document("string", "note", {"case_id": "81", "city": "M\u00fcnchen"})
    hits = cluster.create_client(role="analyst").search("note", filter=conditions, exact=True).hits
    assert sorted(hit.id for hit in hits) == ["number", "string"]


def test_dry_run_counts_documents_that_are_overwritten_meanwhile(client):
    documents = [
        {"id": f"busy-{index}", "text": "a", "metadata": {"case_id": "busy"}} for index in range(2_000)
    ]
    client.put_documents(documents)

    def count_documents():
        return {client.delete_cases(["busy"], ["busy-0"], dry_run=True).document_count for _ in range(50)}

    with ThreadPoolExecutor(1) as executor:
        counts = executor.submit(count_documents)
        while not counts.done():
            client.put_documents(documents[-20:])
    assert counts.result() == {1_999}


def test_padded_ids_are_found_by_their_stripped_spelling(client):
    padded_ids = ["pad  ", " pad", "pad\t", "\u3000pad", "pad\u00a0", "pad  /12", "p\u00e0 "]
    client.put_documents(
        {"id": each, "text": "a"} for each in [*padded_ids, "pad", "p ad", "p\u00e0", "pad "]
    )
    assert len(client.find_padded_ids(["pad"])) == 6
    client.delete_document("pad ")
    assert sorted(client.find_padded_ids(["pad", "pad/12", "p\u00e0", "absent"])) == sorted(padded_ids)


def test_cases_are_listed_in_any_padding(client):
    case_ids = ["Pad-1", "4711", "2.50", "2024-03-15", "\u6848\u4ef6"]
    spellings = [template.format(each) for each in case_ids for template in ("{}", "{}   ", " {}", " {} ")]
    client.put_documents(
        {"id": f"<{each}>", "text": "a", "metadata": {"case_id": each}}
        for each in [*spellings, "pad 1", "2.5"]
    )
    for template in ("{}", "{} "):
        documents = client.list_case_documents(map(template.format, case_ids), ignore_padding=True)
        assert sorted(each.case_id for each in documents) == sorted(spellings)
    assert len(client.list_case_documents(case_ids)) == len(case_ids)


def test_put_is_applied_only_over_its_revision(client):
    revision = client.put_document("revised", "first").revision
    assert client.read_documents(["revised"])[0].revision == revision
    line = {"id": "revised", "text": "second", "if_revision": revision}
    assert client.put_documents([line | {"if_exists": False}]).errors
    assert client.put_documents([line]).errors == []
    with pytest.raises(ConflictError):
        client.put_documents([line | {"text": "stale"}])
    (document,) = client.read_documents(["revised"])
    assert document.text == "second"
    client.delete_document("revised")
    with pytest.raises(ConflictError):
        client.put_documents([line | {"if_revision": document.revision}])
