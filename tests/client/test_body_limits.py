"""A proxy's limit on request bodies splits batches, and rejects only the lines that exceed it."""

import json

MAX_BODY_BYTES = 1_000


def start_proxy(start_server, create_body):
    def create_reply():
        server.replies.append(create_reply)
        if len(body := server.requests[-1].body) > MAX_BODY_BYTES:
            return 413, b"<html>Request Entity Too Large</html>"
        accepted_bodies.append(body)
        return 200, create_body(body)

    server, accepted_bodies = start_server(create_reply), []
    return server, accepted_bodies


def test_lines_are_saved_once_and_in_order(start_server, create_client):
    server, bodies = start_proxy(
        start_server, lambda body: {"acknowledged": body.count(b'"id"'), "errors": []}
    )
    documents = [{"id": str(index), "text": "x" * 100} for index in range(100)]
    documents[40]["text"], documents[70]["text"] = "x" * MAX_BODY_BYTES, b"binary"
    client = create_client(server)

    response = client.put_documents(documents)

    saved_ids = [json.loads(line)["id"] for body in bodies for line in body.split()]
    assert saved_ids == [str(index) for index in range(100) if index not in (40, 70)]
    assert response.acknowledged == 98
    assert [(each.line, each.code) for each in response.errors] == [
        (41, "limit_exceeded"),
        (71, "invalid_request"),
    ]
    refusal_count = len(server.requests) - len(bodies)
    assert client.put_documents(documents[:40]).acknowledged == 40
    assert len(server.requests) - len(bodies) == refusal_count


def test_batch_is_split_if_the_proxy_closes_during_the_upload(start_server, create_client):
    def create_reply():
        return 200, {"acknowledged": server.requests[-1].body.count(b'"id"'), "errors": []}

    server = start_server(*[create_reply] * 200)
    server.max_body_bytes = 200_000
    documents = [{"id": str(index), "text": "x" * 30_000} for index in range(100)]
    client = create_client(server, read_retry_timeout_s=0, write_retry_timeout_s=0)

    assert client.put_documents(documents).acknowledged == 100
    saved_ids = [json.loads(line)["id"] for each in server.requests for line in each.body.split()]
    assert saved_ids == [each["id"] for each in documents]


def test_deletions_and_lookups_are_split(start_server, create_client):
    ids = [f"note-{index}" for index in range(500)]
    server, bodies = start_proxy(start_server, lambda body: {"acknowledged": len(json.loads(body)["ids"])})
    assert create_client(server).delete_documents(ids).acknowledged == len(ids)
    assert [each for body in bodies for each in json.loads(body)["ids"]] == ids
    server, _ = start_proxy(start_server, json.loads)
    assert create_client(server).find_chunk_ids(ids) == ids


def test_batch_is_split_while_the_other_server_is_down(start_server, create_client, stopped_server):
    ids = [f"note-{index}" for index in range(500)]
    server, _ = start_proxy(start_server, lambda body: {"acknowledged": len(json.loads(body)["ids"])})
    client = create_client(stopped_server, server, write_retry_timeout_s=0)
    assert client.delete_documents(ids).acknowledged == len(ids)
