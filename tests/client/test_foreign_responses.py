"""Only a gateway's or coordinator's own response is a success, or the report of an absent object."""

from contextlib import closing

import pytest

import tenbridge
from tenbridge import errors
from tenbridge.cluster.readiness import ReadinessProbe
from tenbridge.cluster.resizing import confirm_wiped_nodes
from tenbridge.protocol.api import CancellationRequest
from tests.client.test_clients import create_search_reply
from tests.support.commands import run_command

CANCELLATION = CancellationRequest("key", "/v1/deletions", "0" * 64, 1, 1)
FOREIGN_REPLIES = [
    (200, b"<html>Sign in</html>"),
    (200, b""),
    (204, b""),
    (200, b"{}"),
    (200, b"null"),
    (200, b'{"\xff": "\xff"}'),
    (200, b'{"a":' * 100_000),
    (200, {"status": "ok"}),
    (200, {"acknowledged": True}),
    (200, {"acknowledged": 0, "errors": [], "results": []}),
    (200, {"results": [{}], "id": "other", "revision": 1, "text": "", "metadata": {}}),
    (302, b"", {"Location": "/sign-in"}),
    (307, b"", {"Location": "/sign-in"}),
    (401, b'{"code": "unauthenticated", "detail": "sign in"}'),
    (404, b"<html>Not Found</html>"),
    (404, b'{"code": "not_found", "detail": "no upstream"}'),
    (404, {"code": "not_found", "unknown_path": True}),
    (500, {"code": "not_found", "status": 404}),
]


def list_calls(class_name, tmp_path):
    request_id = "site-00.0." + "0" * 32
    if class_name == "CoordinatorClient":
        return {
            **dict.fromkeys(("start_round", "list_rounds", "list_models", "get_status"), ()),
            **dict.fromkeys(("get_round", "download_weights", "roll_back_model"), (1,)),
            **dict.fromkeys(("wait_for_round", "wait_for_version"), (1,)),
            "publish_model": (b"weights",),
            **dict.fromkeys(("get_upgrade_status", "finalize_upgrade"), ()),
        }
    return {
        **dict.fromkeys(("get_policy", "change_policy", "list_tokens", "query_audit", "get_status"), ()),
        "confirm_wiped_node": ("node",),
        **dict.fromkeys(("get_consortium", "get_identity", "erase_deleted_documents"), ()),
        **dict.fromkeys(("list_access_requests", "list_access_inbox", "accept_data_loss"), ()),
        **dict.fromkeys(
            ("search", "search_pages", "revoke_token", "get_document", "delete_document"), ("a",)
        ),
        **dict.fromkeys(("search_batch", "read_documents", "find_chunk_ids", "find_padded_ids"), (["a"],)),
        **dict.fromkeys(("list_case_documents", "delete_documents", "delete_cases"), (["a"],)),
        **dict.fromkeys(("derive_file_ids", "list_file_documents"), (["a"],)),
        **dict.fromkeys(("count_private_documents", "get_private_count", "list_documents"), ()),
        **dict.fromkeys(("put_documents", "put_training_pairs"), ([{"id": "a"}],)),
        **dict.fromkeys(("get_access_request", "review_access_request"), (request_id,)),
        **dict.fromkeys(("create_watch", "list_watches", "list_watch_events"), ()),
        "delete_watch": ("a",),
        "send_feedback": ("query", "a", True),
        "decline_access_request": (request_id,),
        "approve_access_request": (request_id, 1),
        "request_access": ("site-00", "a", "reason"),
        "resize_site": ({"a": "h:1"},),
        "create_token": ("name", "analyst"),
        **dict.fromkeys(("get_upgrade_status", "finalize_upgrade"), ()),
        "put_document": ("a", "text"),
        "cancel_write": (CANCELLATION,),
        "create_backup": (tmp_path / "site.backup",),
    }


@pytest.mark.parametrize("class_name", ["Client", "CoordinatorClient"])
def test_every_method_refuses_every_foreign_response(start_server, create_client, tmp_path, class_name):
    server, calls = start_server(), list_calls(class_name, tmp_path)
    client = create_client(server, class_name=class_name)
    methods = {name for name in vars(getattr(tenbridge, class_name)) if not name.startswith("_")}
    # It sends no request without a valid backup, and decodes its responses like the others.
    methods -= {"restore_backup"}
    # It calls `list_documents`.
    assert methods - {"iterate_documents"} == calls.keys()
    for name, arguments in calls.items():
        server.cancelled_keys = None if name == "cancel_write" else []
        for reply in FOREIGN_REPLIES:
            server.replies.append(reply)
            with pytest.raises(errors.CorruptionError):
                getattr(client, name)(*arguments)
    assert len(server.requests) == len(calls) * len(FOREIGN_REPLIES)
    assert list(tmp_path.iterdir()) == []


def test_foreign_response_causes_a_failover(start_server, create_client):
    proxy, gateway = start_server(FOREIGN_REPLIES[0]), start_server((200, {"acknowledged": 1}))
    create_client(proxy, gateway).delete_document("a")
    assert proxy.requests[0].headers["Idempotency-Key"] == gateway.requests[0].headers["Idempotency-Key"]
    proxy, gateway = start_server(FOREIGN_REPLIES[0]), start_server(create_search_reply(3))
    assert create_client(proxy, gateway).search("q").model_version == 3


def test_blank_lines_need_no_acknowledgement(start_server, create_client):
    client = create_client(start_server((200, {"acknowledged": 1, "errors": []})))
    assert client.put_documents([b"\xef\xbb\xbf", b" \t", b'{"id": "a"}', b""]).acknowledged == 1


@pytest.mark.parametrize("arguments", [("delete", "a"), ("get", "a"), ("erase",), ("token", "revoke", "a")])
@pytest.mark.parametrize("reply", [(200, b"{}"), (404, b'{"code": "not_found", "detail": "no upstream"}')])
def test_command_names_the_foreign_response(start_server, credentials, arguments, reply):
    options = ("--url", start_server(*[reply] * 20).url, "--token", "t", "--ca-file", credentials / "ca.pem")
    result = run_command(*arguments, *options, expected_exit_code=1)
    assert result.stdout == "" and "not the response of a gateway" in result.stderr


@pytest.mark.parametrize("reply", [(200, b"<html>Sign in</html>"), (200, b"{}")])
def test_foreign_response_is_not_readiness(start_server, credentials, reply):
    with closing(ReadinessProbe({start_server(reply, reply).url: "t"}, credentials / "ca.pem")) as probe:
        assert "not the response of a gateway" in probe.find_blocker()


def test_local_resize_ends_at_a_gateway_without_the_route_for_wiped_nodes(start_server, create_client):
    server = start_server((404, {"code": "not_found", "unknown_path": True}))
    confirm_wiped_nodes(create_client(server), ["node-3"])
    assert len(server.requests) == 1
