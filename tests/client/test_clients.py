import json
import subprocess
import sys
import time
from dataclasses import make_dataclass
from datetime import UTC, datetime
from urllib.parse import unquote

import httpx
import numpy as np
import pytest

import tenbridge
from tenbridge import errors
from tenbridge.client.batching import encode_json, split_batches
from tenbridge.client.gateway import search, search_batch
from tenbridge.client.session import Call, Session, Sleep
from tenbridge.protocol.api import BatchSearchRequest
from tenbridge.web.json import decode_json

SAVED = (200, {"acknowledged": 1, "errors": []})
UNAVAILABLE = (503, {"code": "unavailable", "detail": "no leader"})


def create_search_reply(version):
    coverage = {"fraction": 1, "covered_site_count": 1, "site_count": 1}
    return 200, {
        "model_version": version,
        "hits": [],
        "coverage": coverage,
        "missing_sites": [],
        "took_ms": 1,
    }


def test_retries_of_a_batch_share_one_idempotency_key(start_server, create_client):
    first, second = start_server(None, SAVED, SAVED), start_server((502, b"<html>"))
    response = create_client(first, second).put_documents([{"id": "a"}, {"id": "b"}], batch_size=1)
    attempts = [first.requests[0], second.requests[0], first.requests[1]]
    assert len({(request.headers["Idempotency-Key"], request.body) for request in attempts}) == 1
    assert first.requests[2].headers["Idempotency-Key"] != attempts[0].headers["Idempotency-Key"]
    assert response.acknowledged == 2


@pytest.mark.usefixtures("keep_url_order")
def test_client_keeps_the_working_gateway_and_the_newest_version(start_server, create_client, stopped_server):
    failing = start_server(UNAVAILABLE)
    working = start_server(*map(create_search_reply, (7, 9, 9)))
    client = create_client(stopped_server, failing, working, read_retry_timeout_s=0)
    for min_version in (None, 3, 8):
        client.search("q", min_version=min_version)
    assert [json.loads(request.body).get("min_version") for request in working.requests] == [None, 7, 9]
    assert len(failing.requests) == 1


def test_retry_waits_for_retry_after():
    operation = Session(["https://gateway.example"], "t", 1, 60, 60).fetch_content(Call("GET", "/v1/status"))
    next(operation)
    step = operation.send(errors.OverloadedError("busy", retry_after_s=7))
    assert isinstance(step, Sleep) and 7 <= step.duration_s < 8


def test_retry_after_delays_only_the_server_that_sent_it(start_server, create_client):
    maintained = start_server((503, b"<html>Maintenance</html>", {"Retry-After": 300}))
    working = start_server(UNAVAILABLE, UNAVAILABLE, (200, {"acknowledged": 1}))
    create_client(maintained, working).delete_document("a")
    assert (len(maintained.requests), len(working.requests)) == (1, 3)


def test_long_retry_logs_its_cause_once(caplog):
    session = Session(["https://gateway.example"], "t", 1, 600, 600)
    operation = session.fetch_content(Call("GET", "/v1/status"))
    for detail, retry_after_s in (("brief", 0), ("no quorum", 7), ("repeated", 7)):
        next(operation)
        operation.send(errors.UnavailableError(detail, retry_after_s=retry_after_s))
    assert caplog.messages == ["retrying within retry_timeout_s=600 after 'no quorum'"]


def test_error_keeps_its_class_and_fields(start_server, create_client, stopped_server):
    problem = {"code": "insufficient_coverage", "detail": "too few", "missing_sites": [{"site": "b"}]}
    server = start_server((503, problem, {"Retry-After": 60}))
    with pytest.raises(errors.InsufficientCoverageError, match="too few") as caught:
        create_client(stopped_server, server).search("q")
    assert caught.value.fields == {"missing_sites": [{"site": "b"}], "retry_after_s": 60}


def test_refusal_is_not_retried_and_reports_the_progress(start_server, create_client):
    server = start_server(SAVED, (403, {"code": "permission_denied", "detail": "role"}))
    with pytest.raises(errors.PermissionDeniedError) as caught:
        create_client(server, server).put_documents([{}, {}, {}], batch_size=1)
    assert (caught.value.fields["completed_count"], len(server.requests)) == (1, 2)


def test_line_errors_name_input_positions(start_server, create_client):
    remote_error = {"line": 2, "id": "d", "code": "limit_exceeded", "detail": "too long"}
    server = start_server(SAVED, (200, {"acknowledged": 0, "errors": [remote_error]}))
    items = iter([{"id": "a"}, {"id": object()}, b"two\nlines", {"id": "d"}, {"id": "\ud800"}])
    response = create_client(server).put_documents(items, batch_size=2)
    assert [(error.line, error.id) for error in response.errors] == [
        (2, None),
        (3, None),
        (4, "d"),
        (5, None),
    ]
    assert server.requests[1].body == b'\n{"id":"d"}'


def test_batches_are_bounded_and_read_lazily():
    items = iter([{"text": "x" * 250_000}] * 100)
    assert len(next(split_batches(items, 2_000)).encode_body()) <= 4 * 1024 * 1024
    assert len(list(items)) > 80


@pytest.mark.parametrize("document_id", [".", "..", "a/b", "a/../b", "%2F", "?x=1#y", " é\n"])
def test_id_is_one_path_segment(start_server, create_client, document_id):
    server = start_server((200, {"acknowledged": 1}))
    create_client(server).delete_document(document_id)
    prefix, _, segment = server.requests[0].path.rpartition("/")
    assert (prefix, unquote(segment)) == ("/v1/documents", document_id)


def test_string_is_not_deleted_character_by_character(start_server, create_client):
    with pytest.raises(errors.InvalidRequestError, match="got one str"):
        create_client(start_server()).delete_documents("abc")


def test_untrusted_server_receives_no_token(start_server, create_client):
    server = start_server()
    with pytest.raises(errors.ConfigurationError, match="ca_file"):
        create_client(server, ca_file=None).get_status()
    with pytest.raises(errors.ConfigurationError, match="must have the form https"):
        tenbridge.Client(server.url.replace("https", "http"), "t")
    assert server.requests == []


def test_coordinator_client_outlasts_a_failover(start_server, create_client):
    running, committed = ((200, {"round": 4, "state": state}) for state in ("running", "committed"))
    server = start_server((202, {"round": 4}), running, None, committed)
    client = create_client(server, class_name="CoordinatorClient", read_retry_timeout_s=0)
    assert client.wait_for_round(client.start_round()).state == "committed"


@pytest.mark.parametrize("name", ["Client", "CoordinatorClient"])
def test_sync_and_async_clients_have_the_same_methods(name):
    assert vars(getattr(tenbridge, name)).keys() == vars(getattr(tenbridge, f"Async{name}")).keys()


@pytest.mark.parametrize("module", ["tenbridge", "tenbridge.cli.main"])
def test_import_loads_no_heavy_dependency(module):
    script = f"import sys, {module}; print(sorted({{'httpx', 'numpy', 'cryptography'}} & set(sys.modules)))"
    assert subprocess.check_output([sys.executable, "-c", script], text=True).strip() == "[]"


def test_numpy_values_are_encoded_as_json():
    value = {"k": np.int64(3), "amounts": np.array([1.5], np.float32), "private": np.True_}
    assert encode_json(value) == b'{"k":3,"amounts":[1.5],"private":true}'


@pytest.mark.parametrize("value", [b"note-1", bytearray(b"note-1"), np.bytes_(b"note-1")])
def test_binary_values_are_refused_and_never_sent_as_base64(start_server, create_client, value):
    server = start_server()
    client = create_client(server, read_retry_timeout_s=0, write_retry_timeout_s=0)
    for method in (client.delete_documents, client.delete_cases, client.read_documents):
        with pytest.raises(errors.InvalidRequestError, match="decode it"):
            method([value])
    with pytest.raises(errors.InvalidRequestError, match="decode it"):
        client.delete_cases(["case"], [value])
    documents = [{"id": value, "text": "a"}, {"id": "a", "text": "a", "metadata": {"tags": [value]}}]
    assert [error.line for error in client.put_documents(documents).errors] == [1, 2]
    assert server.requests == []


@pytest.mark.parametrize("is_batch", [False, True])
def test_search_is_repeated_if_a_newer_version_overtook_its_response(is_batch):
    def create_response(version):
        _, body = create_search_reply(version)
        return httpx.Response(200, json={"results": [{"response": body}]} if is_batch else body)

    session = Session(["https://gateway.example"], "t", 1, 60, 60)
    delayed, other = (search_batch(session, ["q"]) if is_batch else search(session, "q") for _ in range(2))
    next(delayed), next(other)
    with pytest.raises(StopIteration):
        other.send(create_response(2))
    assert b'"min_version":2' in delayed.send(create_response(1)).content
    with pytest.raises(StopIteration):
        delayed.send(create_response(2))


def test_failed_batch_reports_earlier_rejections_and_progress(start_server, create_client):
    client = create_client(start_server(SAVED, UNAVAILABLE, SAVED, UNAVAILABLE), write_retry_timeout_s=0)
    with pytest.raises(errors.UnavailableError) as failure:
        client.put_documents([{"id": "a"}, {"id": object()}, {"id": "c"}], batch_size=2)
    assert [error["line"] for error in failure.value.fields["errors"]] == [2]
    with pytest.raises(errors.UnavailableError) as failure:
        client.delete_documents(["a", "b"], batch_size=1)
    assert failure.value.fields["completed_count"] == 1


def test_client_keeps_the_gateway_that_answered_with_an_error(start_server, create_client):
    absent = (404, {"code": "not_found", "detail": "absent"})
    failing = start_server(UNAVAILABLE, UNAVAILABLE)
    client = create_client(failing, start_server(absent, absent))
    for _ in range(2):
        with pytest.raises(errors.NotFoundError):
            client.get_document("a")
    assert len(failing.requests) == 1


@pytest.mark.parametrize("value", [1, "x" * 100])
def test_search_batches_stay_within_the_body_limits(start_server, create_client, value):
    def answer_searches():
        search_count = len(json.loads(server.requests[-1].body)["searches"])
        return 200, {"results": [{"response": create_search_reply(1)[1]}] * search_count}

    server = start_server(*[answer_searches] * 64)
    create_client(server).search_batch(["q"] * 64, filter={name: [value] * 1_000 for name in "abc"})
    assert max(len(request.body) for request in server.requests) <= 8 * 2**20
    batches = [decode_json(request.body, BatchSearchRequest, 150_000) for request in server.requests]
    assert sum(len(batch.searches) for batch in batches) == 64


def test_stalled_upload_is_retried_under_its_key(start_server, create_client):
    first, second = start_server((408, {"code": "invalid_request", "detail": "stalled"})), start_server(SAVED)
    assert create_client(first, second).put_documents([{"id": "a"}]).acknowledged == 1
    assert first.requests[0].headers["Idempotency-Key"] == second.requests[0].headers["Idempotency-Key"]


def test_batch_fails_over_if_all_its_searches_failed(start_server, create_client):
    error = {"code": "insufficient_coverage", "detail": "no node", "retryable": True, "fields": {}}
    answer = (200, {"results": [{"response": create_search_reply(1)[1]}]})
    isolated = start_server(*[(200, {"results": [{"error": error}]})] * 2)
    client = create_client(isolated, start_server(answer, answer))
    assert [client.search_batch(["q"])[0].error for _ in range(2)] == [None, None]
    assert len(isolated.requests) == 1


# The shortest backoff delays that fit in the default 5 s are 0.05, 0.1, 0.2, 0.4, 0.8, 1, 1 and 1 s.
@pytest.mark.parametrize(("options", "max_failure_count"), [({}, 9), ({"read_retry_timeout_s": 0}, 3)])
@pytest.mark.parametrize(("capacity", "is_partial"), [(13, True), (1, True), (4, False), (0, False)])
def test_failed_searches_of_a_batch_are_repeated_in_smaller_requests(
    start_server, create_client, capacity, is_partial, options, max_failure_count
):
    error = {"code": "insufficient_coverage", "detail": "overloaded", "retryable": True, "fields": {}}

    def answer_searches():
        queries = [search["query"] for search in json.loads(server.requests[-1].body)["searches"]]
        answered = set(queries[:capacity] if is_partial or len(queries) <= capacity else ()) - {"20"}
        response = create_search_reply(1)[1]
        results = [
            {"response": response | {"request_id": query}} if query in answered else {"error": error}
            for query in queries
        ]
        return 200, {"results": results}

    server, queries = start_server(*[answer_searches] * 100), list(map(str, range(32)))
    results = create_client(server, **options).search_batch(queries)
    expected_ids = [query if capacity and query != "20" else None for query in queries]
    assert [result.response and result.response.request_id for result in results] == expected_ids
    if not capacity:
        assert 3 <= len(server.requests) <= max_failure_count
        assert {len(json.loads(request.body)["searches"]) for request in server.requests[1:]} == {1}


@pytest.mark.parametrize("query_count", [1, 8])
def test_batch_outlasts_an_overload_within_the_retry_timeout(start_server, create_client, query_count):
    error = {"code": "overloaded", "detail": "overloaded", "retryable": True, "fields": {}}

    def answer_searches():
        result = {"error": error} if len(server.requests) <= 4 else {"response": create_search_reply(1)[1]}
        return 200, {"results": [result] * len(json.loads(server.requests[-1].body)["searches"])}

    server = start_server(*[answer_searches] * 20)
    client, start_time = create_client(server, read_retry_timeout_s=600), time.monotonic()
    assert [result.error for result in client.search_batch(["a"] * query_count)] == [None] * query_count
    assert time.monotonic() - start_time > 0.7


def test_batch_returns_its_errors_after_the_retry_timeout(start_server, create_client):
    error = {"code": "overloaded", "detail": "overloaded", "retryable": True, "fields": {}}
    server = start_server(*[(200, {"results": [{"error": error}]})] * 20)
    (result,) = create_client(server, read_retry_timeout_s=0.5).search_batch(["a"])
    assert result.error.code == "overloaded" and len(server.requests) <= 4


def create_coverage_fields(required_count):
    return {
        "coverage": {"fraction": 1 / 3, "covered_site_count": 1, "site_count": 3},
        "missing_sites": [{"site": "b", "reason": "refused"}, {"site": "c", "reason": "unreachable"}],
        "required_site_count": required_count,
    }


@pytest.mark.parametrize("required_count", [2, 3])
def test_search_is_repeated_until_a_quota_has_refilled(start_server, create_client, required_count):
    reply = (503, {"code": "insufficient_coverage", **create_coverage_fields(required_count)})
    server = start_server(reply, reply, create_search_reply(1))
    assert create_client(server, read_retry_timeout_s=600).search("a").model_version == 1
    assert len(server.requests) == 3


def test_batch_outlasts_an_outage_beside_a_dispensable_refusal(start_server, create_client):
    fields = create_coverage_fields(required_count=2)
    error = {"code": "insufficient_coverage", "detail": "too few", "retryable": True, "fields": fields}
    results = [{"error": error}] * 4 + [{"response": create_search_reply(1)[1]}]
    server = start_server(*[(200, {"results": [result]}) for result in results])
    assert create_client(server, read_retry_timeout_s=600).search_batch(["a"])[0].error is None


def test_batch_does_not_wait_for_a_site_that_refuses_it(start_server, create_client):
    fields = create_coverage_fields(required_count=3)
    error = {"code": "insufficient_coverage", "detail": "refused", "retryable": True, "fields": fields}

    def answer_searches():
        return 200, {"results": [{"error": error}] * len(json.loads(server.requests[-1].body)["searches"])}

    server = start_server(*[answer_searches] * 50)
    results = create_client(server, read_retry_timeout_s=5).search_batch(["a"] * 8)
    assert [result.error.code for result in results] == ["insufficient_coverage"] * 8
    assert len(server.requests) == 1


def test_audit_query_with_reversed_times_is_refused(start_server, create_client):
    since, until = (datetime(year, 1, 1, tzinfo=UTC) for year in (2090, 2020))
    with pytest.raises(errors.InvalidRequestError, match="is after until"):
        create_client(start_server()).query_audit(since=since, until=until)


def test_shared_iterator_and_binary_dataclass_field_are_refused(start_server, create_client):
    with pytest.raises(errors.InvalidRequestError, match="iterator"):
        create_client(start_server()).search_batch(["a", "b"], terms=iter(["cash"]))
    with pytest.raises(errors.InvalidRequestError, match="decode it"):
        encode_json(make_dataclass("Row", ["id"])(b"abc"))


@pytest.mark.parametrize(
    ("value", "expected"),
    [
        (np.datetime64("2024-02-01"), "2024-02-01"),
        (np.datetime64("2024-02-01", "ns"), "2024-02-01T00:00:00"),
        (np.array([["2024-02-01", "NaT"]], "datetime64[ns]"), [["2024-02-01T00:00:00", None]]),
        (np.array([(1, "2024-02-01")], "i4,datetime64[ns]"), [[1, "2024-02-01T00:00:00"]]),
        (np.array((1, "2024-02-01"), "i4,datetime64[ns]"), [1, "2024-02-01T00:00:00"]),
        (np.timedelta64(10**9, "ns"), "PT1S"),
        (np.int64(5).view("timedelta64"), 5),
    ],
)
def test_numpy_time_is_encoded_as_a_time_in_any_unit(value, expected):
    assert json.loads(encode_json(value)) == expected


@pytest.mark.parametrize(
    "value", [np.datetime64(1, "ns"), np.datetime64("12024"), np.inf, np.float32("-inf")]
)
def test_value_that_json_would_change_is_refused(value):
    with pytest.raises(errors.InvalidRequestError, match="value="):
        encode_json({"field": [value]})
