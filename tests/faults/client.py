"""An HTTPS client that never retries by itself, and records every request."""

import asyncio
import hashlib
import json
import ssl
import time
from urllib.parse import quote

import aiohttp
import msgspec

from tests.faults.conditions import get_fields
from tests.faults.corpus import INHERITED_FLAG_WORD, is_private, is_restricted
from tests.faults.history import DEFAULT_TIMEOUT_MS, Record
from tests.faults.server_time import TimedConnector, limit_server_time

SEARCH_KINDS = ("search", "search_batch")
MODEL_FIELDS = ("version", "sha256", "state", "round", "contributors")
ACCESS_ROUTES = {
    "access_request": ("analyst", "POST", "/v1/access-requests"),
    "access_read": ("analyst", "GET", "/v1/access-requests/{request_id}"),
    "access_list": ("analyst", "GET", "/v1/access-requests?limit=10"),
    "access_review": ("approver", "GET", "/v1/access-inbox/{request_id}"),
    "access_approval": ("approver", "POST", "/v1/access-inbox/{request_id}/approval"),
    "access_denial": ("approver", "POST", "/v1/access-inbox/{request_id}/denial"),
}
# Fields of a recorded request that are not part of its body.
ACCESS_RECORD_FIELDS = ("key", "request_id", "reviewed_text")


class RecordingClient:
    def __init__(self, cluster, recorder, generator):
        self.cluster = cluster
        self.recorder = recorder
        self._generator = generator
        context = ssl.create_default_context(cafile=cluster.ca_file)
        self._session = aiohttp.ClientSession(connector=TimedConnector(ssl=context, limit=0))

    async def aclose(self):
        await self._session.close()

    async def search(self, site, request, url=None):
        timeout_s = get_client_timeout_s(request)
        record = self._create_gateway_record("search", site, request, url)
        return await self._send(record, "POST", "/v1/search", site.tokens["analyst"], timeout_s, json=request)

    async def search_page(self, site, request, walk, cursor):
        record = self._create_gateway_record("page", site, request | {"walk": walk})
        token, body = site.tokens["analyst"], request | {"cursor": cursor}
        return await self._send(record, "POST", "/v1/search", token, get_client_timeout_s(request), json=body)

    async def search_batch(self, site, requests, url):
        """Send `requests` in one HTTP request, and record each entry of its results as a search."""
        batch = self._create_gateway_record("search_batch", site, {}, url)
        timeout_s, token = max(map(get_client_timeout_s, requests)), site.tokens["analyst"]
        await self._send(batch, "POST", "/v1/search/batch", token, timeout_s, json={"searches": requests})
        if batch.status == 200:
            for request, result in zip(requests, batch.response["results"], strict=True):
                status, response = decode_batch_entry(result)
                fields = {"request": request, "status": status, "response": response}
                self.recorder.append(
                    msgspec.structs.replace(batch, kind="search", is_batch_entry=True, **fields)
                )

    async def get_document(self, site, document_id):
        record = self._create_gateway_record("get", site, {"id": document_id})
        return await self._send(record, "GET", format_document_path(document_id), site.tokens["analyst"], 5)

    async def list_documents(self, site, walk, cursor, limit):
        record = self._create_gateway_record("listing", site, {"walk": walk})
        parameters = {"limit": limit} | ({"cursor": cursor} if cursor else {})
        return await self._send(record, "GET", "/v1/documents", site.tokens["loader"], 5, params=parameters)

    async def create_token(self, site, name):
        record = self._create_gateway_record("token_creation", site, {"name": name, "role": "analyst"})
        return await self._send(record, "POST", "/v1/tokens", site.tokens["admin"], 10, json=record.request)

    async def revoke_token(self, site, name):
        record = self._create_gateway_record("token_revocation", site, {"name": name})
        return await self._send(record, "DELETE", f"/v1/tokens/{name}", site.tokens["admin"], 10)

    async def use_token(self, site, name, secret, url=None):
        record = self._create_gateway_record("token_use", site, {"name": name}, url)
        return await self._send(record, "GET", "/v1/identity", secret, 5)

    async def get_site_status(self, site, url=None):
        record = self._create_gateway_record("site_status", site, {}, url)
        return await self._send(record, "GET", "/v1/status", site.tokens["admin"], 5)

    async def send_write(self, site, kind, write, timeout_s):
        """Send one attempt of `write`: `{"key": idempotency key, "texts": {id: text, or None to delete}}`."""
        texts = write["texts"]
        first_id = next(iter(texts))
        if kind == "put":
            method, path = "PUT", format_document_path(first_id)
            body = json.dumps(format_document(first_id, texts[first_id]))
        elif kind == "delete":
            method, path, body = "DELETE", format_document_path(first_id), None
        elif kind == "bulk_put":
            method, path = "POST", "/v1/documents"
            body = format_lines({"id": name} | format_document(name, text) for name, text in texts.items())
        elif kind == "case_delete":
            method, path, body = "POST", "/v1/deletions", json.dumps(write["body"])
        else:
            method, path, body = "POST", "/v1/deletions", json.dumps({"ids": list(texts)})
        record = self._create_gateway_record(kind, site, write)
        headers = {"Idempotency-Key": write["key"]}
        return await self._send(record, method, path, site.tokens["loader"], timeout_s, headers, data=body)

    async def put_training_pairs(self, site, pairs):
        record = self._create_gateway_record("training_pairs", site, {})
        token = site.tokens["loader"]
        return await self._send(record, "POST", "/v1/training-pairs", token, 60, data=format_lines(pairs))

    async def set_initial_policy(self, site, request):
        record = self._create_gateway_record("policy", site, request)
        return await self._send(record, "PATCH", "/v1/policy", site.tokens["admin"], 10, json=record.request)

    async def change_policy(self, site, request, key=None, kind="policy_change"):
        """The timeout outlasts most faults, so that the gateway's own retries overlap later changes."""
        record = self._create_gateway_record(kind, site, request)
        headers = key and {"Idempotency-Key": key}
        return await self._send(
            record, "PATCH", "/v1/policy", site.tokens["admin"], 30, headers, json=request
        )

    async def get_policy(self, site):
        record = self._create_gateway_record("policy_read", site, {})
        return await self._send(record, "GET", "/v1/policy", site.tokens["admin"], 5)

    async def resize_site(self, site, request):
        record = self._create_gateway_record("resize", site, request)
        return await self._send(record, "PUT", "/v1/nodes", site.tokens["admin"], 30, json=request)

    async def finalize_upgrade(self, site):
        """`site` is None for the consortium."""
        if site is None:
            return await self.call_coordinator("finalize", "POST", "/v1/upgrade/finalize", timeout_s=30)
        record = self._create_gateway_record("finalize", site, {})
        return await self._send(record, "POST", "/v1/upgrade/finalize", site.tokens["admin"], 30)

    async def set_notice(self, site):
        """Use the log command that only the next release has."""
        record = self._create_gateway_record("notice", site, {})
        return await self._send(record, "POST", "/v1/notice", site.tokens["admin"], 5, data="notice")

    async def request_erasure(self, site, request):
        record = self._create_gateway_record("erasure_request", site, request)
        return await self._send(record, "POST", "/v1/erasures", site.tokens["admin"], 30, json=request)

    async def call_access_route(self, kind, site, request):
        """`request["key"]` joins an operation's attempts. Only a request sends it, not a decision."""
        role, method, path = ACCESS_ROUTES[kind]
        body = {name: value for name, value in request.items() if name not in ACCESS_RECORD_FIELDS}
        headers = {"Idempotency-Key": request["key"]} if kind == "access_request" else None
        # Some attempts disconnect after a few milliseconds, which leaves their outcome unknown.
        timeout_s = self._generator.uniform(0.001, 0.02) if body and self._generator.random() < 0.1 else 10
        record, token = self._create_gateway_record(kind, site, request), site.tokens[role]
        return await self._send(
            record, method, path.format_map(request), token, timeout_s, headers, json=body or None
        )

    async def call_coordinator(self, kind, method, path, request=None, url=None, timeout_s=5, **options):
        coordinator = self.cluster.coordinator
        record = Record(kind, url=url or self._generator.choice(coordinator.urls), request=request or {})
        return await self._send(record, method, path, coordinator.token, timeout_s, **options)

    async def get_coordinator_status(self, url=None, timeout_s=5):
        return await self.call_coordinator("coordinator_status", "GET", "/v1/status", None, url, timeout_s)

    def _create_gateway_record(self, kind, site, request, url=None):
        url = url or self._generator.choice(site.gateway_urls)
        return Record(kind, site=site.name, url=url, request=request)

    async def _send(self, record, method, path, token, timeout_s, headers=None, **options):
        headers = {"Authorization": f"Bearer {token}"} | (headers or {})
        record.start = time.monotonic()
        try:
            async with (
                (limit_server_time if record.kind in SEARCH_KINDS else asyncio.timeout)(timeout_s),
                self._session.request(method, record.url + path, headers=headers, **options) as response,
            ):
                body = await response.read()
            record.status = response.status
            record.retry_after = response.headers.get("Retry-After")
            record.request_id = response.headers.get("X-Request-Id")
            record.response = self._decode_body(record, body)
        except (aiohttp.ClientError, OSError) as error:
            record.response = {"code": type(error).__name__}
        finally:
            # A cancelled write is recorded too, because it may take effect.
            record.end = time.monotonic()
            self.recorder.append(record)
        return record

    def _decode_body(self, record, body):
        if record.kind == "weights" and record.status == 200:
            digest = hashlib.sha256(body).hexdigest()
            path = self.recorder.weights_directory / digest
            if not path.exists():
                path.write_bytes(body)
            return {"sha256": digest}
        try:
            response = json.loads(body)
        except ValueError:
            return {"code": "invalid_json", "detail": repr(body[:200])}
        if record.kind == "models" and record.status == 200:
            response["models"] = [
                {name: model[name] for name in MODEL_FIELDS} for model in response["models"]
            ]
        elif record.kind == "coordinator_status":
            response.pop("sites", None)
        return response


def get_client_timeout_s(request):
    return request.get("timeout_ms", DEFAULT_TIMEOUT_MS) / 1000 + 2


def decode_batch_entry(result):
    """Return the status and body that the entry's search would have had as a request of its own."""
    if "response" in result:
        return 200, result["response"]
    error = result["error"]
    status = 429 if error["code"] == "overloaded" else 503 if error["retryable"] else 500
    return status, error["fields"] | {"code": error["code"], "detail": error["detail"]}


def format_document_path(document_id):
    return "/v1/documents/" + quote(document_id, safe="")


def format_content(text):
    return {"text": text, "metadata": {"copy": text} | get_fields(text)}


def format_document(document_id, text):
    """An id that is never private gets no flag. Half of the puts that inherit their flag send null."""
    if INHERITED_FLAG_WORD in text:
        return format_content(text) | ({"private": None} if text < "n" else {})
    has_flag = is_restricted(document_id) or "/switching-" in document_id
    return format_content(text) | ({"private": is_private(document_id, text)} if has_flag else {})


def format_lines(objects):
    return "\n".join(map(json.dumps, objects))
