"""A 200 means that a write has taken effect, and a cancelled write has none."""

import asyncio
import hashlib
import json
import ssl
from contextlib import closing
from functools import partial
from unittest.mock import AsyncMock

import httpx
import pytest

from tenbridge.config import GatewayConfig
from tenbridge.errors import ConflictError, PermissionDeniedError
from tenbridge.gateway.writes.bodies import WriteRequest, hash_request
from tenbridge.gateway.writes.calls import commit_request
from tenbridge.gateway.writes.legacy_chunks import LegacyChunkCleanup
from tenbridge.limits import MAX_ENTRY_ITEMS
from tenbridge.protocol.api import CancellationRequest
from tenbridge.protocol.documents import ADD_TRAINING_PAIRS, AddPairsRequest, TrainingPair, compute_shard
from tests.process.support import create_network
from tests.records.support import create_legacy_lines
from tests.support.commands import run_command
from tests.support.documents import read_texts


def send_write(cluster, method, path, body, key, token=None):
    """Return the status. `key` is the header's value in bytes."""
    site = cluster.state.get_site("site-00")
    headers = {"Authorization": f"Bearer {token or site.tokens['loader']}", "Idempotency-Key": key}
    context = ssl.create_default_context(cafile=cluster.state.ca_file)
    with httpx.Client(verify=context, trust_env=False, timeout=60) as client:
        return client.request(method, site.gateway_urls[0] + path, content=body, headers=headers).status_code


def cancel_write(loader, path, body, key):
    loader.cancel_write(CancellationRequest(key, path, hashlib.sha256(body).hexdigest(), len(body), 1))


@pytest.mark.parametrize(
    ("method", "path", "content"),
    [
        ("POST", "/v1/deletions", {"ids": ["outcome/1"]}),
        ("POST", "/v1/deletions", {"case_ids": ["outcome"]}),
        ("POST", "/v1/documents", {"id": "outcome/1", "text": "late"}),
        ("POST", "/v1/training-pairs", {"document_id": "outcome/1", "query": "late"}),
        ("PUT", "/v1/documents/outcome%2F1", {"text": "late"}),
        ("DELETE", "/v1/documents/outcome/1", None),
    ],
    ids=str,
)
def test_cancelled_write_is_refused(cluster, loader, method, path, content):
    body = json.dumps(content).encode() if content else b""
    loader.put_document("outcome/1", "saved", {"case_id": "outcome"})
    cancel_write(loader, path, body, "cancelled")
    assert send_write(cluster, method, path, body, b"cancelled") == 409
    assert read_texts(loader, "outcome/1") == ["saved"]
    assert send_write(cluster, method, path, body, b"other") == 200


@pytest.mark.parametrize(
    ("key", "header"),
    [
        ("\u00dcb-1", b"\xdcb-1"),
        ("\u00dcb-2", b"\xc3\x9cb-2"),
        ("\u6848", b"\xe6\xa1\x88"),
        (" key\t", b"key"),
    ],
    ids=ascii,
)
def test_cancellation_finds_the_key_as_clients_send_it(cluster, loader, key, header):
    body = b'{"id": "outcome/2", "text": "late"}'
    cancel_write(loader, "/v1/documents", body, key)
    assert send_write(cluster, "POST", "/v1/documents", body, header) == 409
    assert read_texts(loader, "outcome/2") == [None]


def test_conditions_of_a_repeated_id_apply_in_order(loader):
    def put_lines(*conditions):
        loader.put_documents({"id": "outcome/3", "text": "new", **each} for each in conditions)

    stale_revision = loader.put_document("outcome/3", "draft").revision
    revision = loader.put_document("outcome/3", "edited", private=True).revision
    for conditions in [
        ({"if_revision": stale_revision, "private": False}, {"if_exists": True}),
        ({"if_exists": False}, {"if_revision": revision}),
        ({}, {"if_exists": False}),
        ({}, {"if_revision": revision}),
    ]:
        with pytest.raises(ConflictError):
            put_lines(*conditions)
        assert loader.get_document("outcome/3").revision == revision
    loader.delete_document("outcome/3")
    put_lines({"if_exists": False}, {"if_exists": True})
    assert read_texts(loader, "outcome/3") == ["new"]


@pytest.mark.parametrize(
    "fields",
    [
        {"text": "a", "metadata": {"case_id": "case-81"}},
        {"text": "a", "metadata": {"case_id": "outcome#4"}},
        {"chunks": ["a", "b"], "metadata": {"case_id": 81}},
        {"text": "a", "metadata": {"case_id": "case-81"}, "chunk_count": 2},
        {"text": "a", "metadata": {"case_id": "case-81"}, "is_chunk": True},
    ],
    ids=str,
)
def test_source_that_would_exclude_a_record_from_its_case_is_refused(loader, fields):
    (error,) = loader.put_documents([{"id": "outcome#4", "source": "row", **fields}]).errors
    assert "source='row' is reserved" in error.detail
    assert not loader.put_documents([{"id": "outcome/5", "text": "no case", "source": "row"}]).errors


@pytest.mark.parametrize(
    ("path", "content"),
    [
        ("/v1/deletions", {"ids": ["outcome/6"]}),
        ("/v1/deletions", {"case_ids": ["outcome/6"]}),
        ("/v1/documents", {"id": "outcome/6", "text": "hidden", "private": True}),
    ],
    ids=["id", "case", "put"],
)
def test_key_of_another_user_is_not_acknowledged_without_effect(cluster, loader, request, path, content):
    token = cluster.create_client(role="admin").create_token(f"other-{request.node.callspec.id}", "loader")
    send_request = partial(send_write, cluster, "POST", path, json.dumps(content).encode(), b"1")
    assert (send_request(), send_request(token.secret)) == (200, 200)
    loader.put_document("outcome/6", "saved", {"case_id": "outcome/6"}, private=False)
    assert (send_request(), send_request(token.secret)) == (200, 409)
    assert read_texts(loader, "outcome/6") == ["saved"]


def test_cancelled_write_deletes_no_legacy_chunk(cluster, loader):
    """The cleanup follows the write's own entry, which the cancellation is too late for."""
    body = b'{"id": "outcome/7", "text": "shortened"}'
    cancel_write(loader, "/v1/documents", body, "cleanup")
    loader.put_documents(create_legacy_lines("outcome/7", "later", 2))
    write = WriteRequest(
        body, hash_request(b"cleanup", "POST", "/v1/documents", hashlib.sha256(body).digest())
    )

    async def delete_chunks():
        network = create_network(cluster, "site-00-gateway-0", GatewayConfig)
        site = network.get_site("site-00")
        cleanup = LegacyChunkCleanup(
            partial(commit_request, site, timeout_s=30), site.entry.shard_count, write, AsyncMock()
        )
        cleanup.add_records({"outcome/7": 1})
        with closing(network), pytest.raises(ConflictError, match="cancelled"):
            await cleanup.delete_chunks()

    asyncio.run(delete_chunks())
    assert read_texts(loader, "outcome/7#2") == ["later part1"]


def test_refusal_of_a_file_path_agrees_with_the_other_attempts(cluster, loader, tmp_path):
    (tmp_path / "outcome.txt").write_text("a loaded file")
    run_command("load", tmp_path / "outcome.txt", "--directory", cluster.directory)
    (file,) = loader.list_file_documents(["outcome.txt"])
    send_deletion = partial(
        send_write, cluster, "POST", "/v1/deletions", b'{"ids":["outcome.txt","outcome/8"]}'
    )
    loader.put_document("outcome.txt", "a record whose id is that path")
    assert [send_deletion(key) for key in (b"applied", b"applied", b"refused")] == [200, 200, 409]
    loader.delete_document(file.id)
    loader.put_document("outcome/8", "later")
    assert send_deletion(b"refused") == 409
    assert read_texts(loader, "outcome/8") == ["later"]


def test_cancelled_change_of_the_policy_or_a_token_is_refused(cluster, loader):
    admin, secret = cluster.create_client(role="admin"), cluster.state.get_site("site-00").tokens["admin"]
    admin.create_token("kept", "analyst")
    policy = admin.get_policy()
    for method, path, body in [
        ("PATCH", "/v1/policy", b'{"serve_foreign": false}'),
        ("POST", "/v1/tokens", b'{"name": "late", "role": "analyst"}'),
        ("DELETE", "/v1/tokens/kept", b""),
    ]:
        with pytest.raises(PermissionDeniedError):
            cancel_write(loader, path, body, "cancelled")
        cancel_write(admin, path, body, "cancelled")
        assert send_write(cluster, method, path, body, b"cancelled", secret) == 409
    states = {each.name: each.state for each in admin.list_tokens()}
    assert (admin.get_policy(), states["kept"], "late" in states) == (policy, "valid", False)
    with pytest.raises(PermissionDeniedError):
        cancel_write(admin, "/v1/documents", b"", "cancelled")


def test_cancellation_covers_more_pairs_than_it_names(cluster, loader):
    loader.put_document("outcome/9", "text")
    body = b'{"document_id": "outcome/9", "query": "late"}\n' * (MAX_ENTRY_ITEMS + 1)
    cancel_write(loader, "/v1/training-pairs", body, "pairs")
    write = WriteRequest(
        body, hash_request(b"pairs", "POST", "/v1/training-pairs", hashlib.sha256(body).digest())
    )

    async def send_last_entry():
        with closing(create_network(cluster, "site-00-gateway-0", GatewayConfig)) as network:
            site = network.get_site("site-00")
            shard, origin = (
                compute_shard("outcome/9", site.entry.shard_count),
                write.create_origin(site.entry.shard_count),
            )
            request = AddPairsRequest(
                shard, write.derive_key(shard, 1), [TrainingPair("late", "outcome/9")], origin
            )
            await site.call_leader(shard, ADD_TRAINING_PAIRS, request, 30)

    with pytest.raises(ConflictError, match="cancelled"):
        asyncio.run(send_last_entry())
