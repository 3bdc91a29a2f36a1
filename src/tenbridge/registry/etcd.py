"""The registry on etcd 3.4 to 3.6, through its JSON gateway.

The gateway encodes bytes as base64 and 64-bit integers as strings, and omits fields that hold their default.
"""

import contextlib
import ssl
from base64 import b64decode, b64encode
from collections import deque
from collections.abc import Mapping
from typing import Any

import aiohttp

from tenbridge.config import EtcdConfig
from tenbridge.errors import ConfigurationError, UnavailableError

KEY_PREFIX = "tenbridge/"
MEMBER_TIMEOUT_S = 1.5
# A reply must arrive within MEMBER_TIMEOUT_S, and early 3.4 releases limit it to 4 MiB.
KEYS_PER_PAGE = 256
# etcd keeps every revision by default, and the leader writes one per second: without compaction the
# storage quota would eventually make the cluster read-only.
RETAINED_REVISIONS = 10_000


class EtcdRegistry:
    def __init__(self, config: EtcdConfig) -> None:
        if not config.urls or not all(url.startswith("https://") for url in config.urls):
            raise ConfigurationError(f"etcd.urls={list(config.urls)} must list at least one https:// URL")
        try:
            context = ssl.create_default_context(cafile=config.ca_file)
            context.load_cert_chain(config.certificate_file, config.key_file)
        except OSError as error:
            raise ConfigurationError(
                f"cannot load etcd.ca_file={config.ca_file}, etcd.certificate_file={config.certificate_file} "
                f"and etcd.key_file={config.key_file}: {error}"
            ) from error
        self._urls = deque(url.rstrip("/") for url in config.urls)
        self._compacted_revision = 0
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(ssl=context),
            timeout=aiohttp.ClientTimeout(MEMBER_TIMEOUT_S),
            # etcd logs a warning about the certificate's common name for each request with this header.
            skip_auto_headers=["Accept"],
        )

    async def read_prefix(self, prefix: str) -> dict[str, bytes]:
        # No UTF-8 key contains the byte 0xff. A range is linearizable unless `serializable` is set.
        range_end = _encode_bytes((KEY_PREFIX + prefix).encode() + b"\xff")
        request = {"key": _encode_key(prefix), "range_end": range_end, "limit": str(KEYS_PER_PAGE)}
        entries: dict[str, bytes] = {}
        while True:
            reply = await self._call("range", request)
            entries |= _decode_entries(reply)
            if not reply.get("more"):
                return entries
            # Later pages read the first one's revision, so the result is one snapshot.
            request.setdefault("revision", reply["header"]["revision"])
            request["key"] = _encode_bytes(b64decode(reply["kvs"][-1]["key"]) + b"\0")

    async def compare_and_swap(self, key: str, expected: bytes | None, writes: Mapping[str, bytes]) -> bool:
        # A VALUE comparison always fails for an absent key, whose creation revision is 0.
        condition = (
            {"target": "CREATE", "create_revision": "0"}
            if expected is None
            else {"target": "VALUE", "value": _encode_bytes(expected)}
        )
        transaction = {
            "compare": [{"key": _encode_key(key), "result": "EQUAL", **condition}],
            "success": [
                {"request_put": {"key": _encode_key(name), "value": _encode_bytes(value)}}
                for name, value in writes.items()
            ],
            "failure": [{"request_range": {"key": _encode_key(key)}}],
        }
        reply = await self._call("txn", transaction)
        if not reply.get("succeeded"):
            return _decode_entries(reply["responses"][0]["response_range"]).get(key) == writes[key]
        await self._compact_history(int(reply["header"]["revision"]) - RETAINED_REVISIONS)
        return True

    async def close(self) -> None:
        await self._session.close()

    async def _compact_history(self, revision: int) -> None:
        if revision > 0 and abs(revision - self._compacted_revision) >= RETAINED_REVISIONS:
            self._compacted_revision = revision
            # This fails when another client has compacted further, which serves the same purpose.
            with contextlib.suppress(UnavailableError):
                await self._call_member(self._urls[0], "compaction", {"revision": str(revision)})

    async def _call(self, operation: str, request: dict[str, Any]) -> dict[str, Any]:
        """Try each member once, starting with the one that answered last."""
        failures = []
        for url in list(self._urls):
            try:
                return await self._call_member(url, operation, request)
            except UnavailableError as error:
                failures.append(error.detail)
                if self._urls[0] == url:
                    self._urls.rotate(-1)
        raise UnavailableError(f"no etcd member completed operation={operation}: {'; '.join(failures)}")

    async def _call_member(self, url: str, operation: str, request: dict[str, Any]) -> dict[str, Any]:
        try:
            async with self._session.post(f"{url}/v3/kv/{operation}", json=request) as response:
                if response.status != 200:
                    raise UnavailableError(f"{url}: status={response.status} {(await response.text())[:200]}")
                reply: dict[str, Any] = await response.json()
                return reply
        except (aiohttp.ClientError, OSError, ValueError) as error:
            raise UnavailableError(f"{url}: {type(error).__name__} {error}") from error


def _encode_bytes(content: bytes) -> str:
    return b64encode(content).decode()


def _encode_key(key: str) -> str:
    return _encode_bytes((KEY_PREFIX + key).encode())


def _decode_entries(range_reply: dict[str, Any]) -> dict[str, bytes]:
    return {
        b64decode(entry["key"]).decode().removeprefix(KEY_PREFIX): b64decode(entry.get("value", ""))
        for entry in range_reply.get("kvs", [])
    }
