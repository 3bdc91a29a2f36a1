"""Blocking calls to the public API, for everything except the measured load."""

import hashlib
import ssl
import time
import uuid
from collections import Counter
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import Any

import httpx
import msgspec
from prometheus_client.parser import text_string_to_metric_families

from benchmarks.cluster import BenchmarkError, Cluster, Site

_RETRY_TIMEOUT_S = 300
_MAX_LINE_ATTEMPTS = 20
_POLL_INTERVAL_S = 0.5
_STATUS_POLL_TIMEOUT_S = 2


def wait_until(find_blocker: Callable[[], str | None], timeout_s: float) -> None:
    """Poll until `find_blocker` returns None instead of the reason to keep waiting."""
    deadline = time.monotonic() + timeout_s
    while (blocker := find_blocker()) is not None:
        if time.monotonic() > deadline:
            raise BenchmarkError(f"timed out after timeout_s={timeout_s:g}: {blocker}")
        time.sleep(_POLL_INTERVAL_S)


class ClusterApi:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        context = ssl.create_default_context(cafile=cluster.ca_file)
        limits = httpx.Limits(max_connections=None, max_keepalive_connections=None)
        self._client = httpx.Client(verify=context, timeout=120, limits=limits, trust_env=False)

    def __enter__(self) -> "ClusterApi":
        return self

    def __exit__(self, *_: object) -> None:
        self._client.close()

    def get_status(self, site: Site) -> dict[str, Any]:
        return self._send_request(site.gateway_urls, site.tokens["admin"], "GET", "/v1/status").json()

    def poll_status(self, site: Site) -> dict[str, Any] | None:
        """Try once. None means that the site's first gateway gave no status."""
        url, headers = (
            site.gateway_urls[0] + "/v1/status",
            {"Authorization": f"Bearer {site.tokens['admin']}"},
        )
        try:
            response = self._client.get(url, headers=headers, timeout=_STATUS_POLL_TIMEOUT_S)
        except httpx.TransportError:
            return None
        return response.json() if response.is_success else None

    def get_document_text(self, site: Site, document_id: str) -> str | None:
        path = f"/v1/documents/{document_id}"
        response = self._send_request(site.gateway_urls, site.tokens["loader"], "GET", path, allowed=404)
        return None if response.status_code == 404 else response.json()["text"]

    def post_lines(
        self, site: Site, path: str, lines: Sequence[Mapping[str, object]], gateway: int = 0
    ) -> None:
        """Send NDJSON, starting at gateway number `gateway`, and resend the lines that were not saved."""
        first = gateway % len(site.gateway_urls)
        urls = site.gateway_urls[first:] + site.gateway_urls[:first]
        for _ in range(_MAX_LINE_ATTEMPTS):
            body = msgspec.json.Encoder().encode_lines(lines)
            errors = self._send_request(urls, site.tokens["loader"], "POST", path, body).json()["errors"]
            if not errors:
                return
            lines = [lines[error["line"] - 1] for error in errors]
            time.sleep(_POLL_INTERVAL_S)
        raise BenchmarkError(f"POST {path} at {site.name} keeps refusing {len(lines)} lines: {errors[0]}")

    def post_search(self, site: Site, path: str, body: Mapping[str, object]) -> dict[str, Any]:
        content = msgspec.json.encode(body)
        return self._send_request(site.gateway_urls, site.tokens["analyst"], "POST", path, content).json()

    def start_round(self) -> int | None:
        """Return the round number, or None while another round is running."""
        response = self._call_coordinator("POST", "/v1/rounds", allowed=409)
        return None if response.status_code == 409 else response.json()["round"]

    def get_round(self, number: int) -> dict[str, Any]:
        return self._call_coordinator("GET", f"/v1/rounds/{number}").json()

    def get_models(self) -> dict[str, Any]:
        return self._call_coordinator("GET", "/v1/models").json()

    def download_weights(self, version: int, directory: Path) -> Path:
        """Return the weights file of `version` in `directory`, downloading it if necessary."""
        path = get_weights_path(directory, version)
        if not path.exists():
            content = self._call_coordinator("GET", f"/v1/models/{version}/weights").content
            expected = {model["version"]: model["sha256"] for model in self.get_models()["models"]}[version]
            if (digest := hashlib.sha256(content).hexdigest()) != expected:
                raise BenchmarkError(f"weights of version={version} have sha256={digest}, not {expected}")
            path.write_bytes(content)
        return path

    def read_counters(self) -> Counter[tuple[str, str]]:
        """Every Prometheus counter of the gateways by (name, process), summed over its other labels."""
        counters: dict[tuple[str, str], float] = {}
        for url in (url for site in self.cluster.sites for url in site.gateway_urls):
            scrape: Counter[tuple[str, str]] = Counter()
            for family in text_string_to_metric_families(
                self._send_request([url], None, "GET", "/metrics").text
            ):
                for sample in family.samples:
                    if family.type == "counter":
                        scrape[sample.name, sample.labels.get("node", url)] += sample.value
            # Every gateway of a site reports the same nodes, so scrapes replace each other.
            counters.update(scrape)
        return Counter(counters)

    def _call_coordinator(self, method: str, path: str, allowed: int = 200) -> httpx.Response:
        coordinator = self.cluster.coordinator
        return self._send_request(coordinator.urls, coordinator.token, method, path, allowed=allowed)

    def _send_request(
        self,
        urls: Sequence[str],
        token: str | None,
        method: str,
        path: str,
        body: bytes | None = None,
        allowed: int = 200,
    ) -> httpx.Response:
        """Try `urls` in rotation. A redirect names another of them, so it counts as a retryable failure."""
        headers = {"Idempotency-Key": uuid.uuid4().hex}
        if token is not None:
            headers["Authorization"] = f"Bearer {token}"
        deadline = time.monotonic() + _RETRY_TIMEOUT_S
        while time.monotonic() < deadline:
            for url in urls:
                try:
                    response = self._client.request(method, url + path, content=body, headers=headers)
                except httpx.TransportError as error:
                    failure = repr(error)
                    continue
                if response.is_success or response.status_code == allowed:
                    return response
                failure = f"status {response.status_code}: {response.text[:500]}"
                if response.status_code not in (307, 429, 503):
                    raise BenchmarkError(f"{method} {url}{path} failed with {failure}")
            time.sleep(_POLL_INTERVAL_S)
        raise BenchmarkError(f"{method} {path} at {urls} still fails after {_RETRY_TIMEOUT_S} s: {failure}")


def get_weights_path(directory: Path, version: int) -> Path:
    return directory / f"model-{version}.safetensors"
