"""Readiness of sites, as their gateways report it."""

import ssl
from collections.abc import Mapping
from pathlib import Path

import httpx
import msgspec

from tenbridge.protocol.api import StatusResponse


class ReadinessProbe:
    """Asks each gateway until it has been ready once. With `awaits_moves`, no replica may be moving.

    The site's node `required_node` must answer, also if it is a spare.
    """

    def __init__(
        self,
        tokens_by_url: Mapping[str, str],
        ca_file: Path,
        *,
        awaits_moves: bool = False,
        required_node: str = "",
    ) -> None:
        self._awaits_moves = awaits_moves
        self._required_node = required_node
        self._tokens = dict(tokens_by_url)
        context = ssl.create_default_context(cafile=ca_file)
        self._http = httpx.Client(verify=context, timeout=5, trust_env=False)

    def find_blocker(self) -> str | None:
        """Describe the first gateway that is not ready, or return None."""
        for url, token in list(self._tokens.items()):
            if (blocker := self._check_gateway(url, token)) is not None:
                return f"gateway {url}: {blocker}"
            del self._tokens[url]
        return None

    def close(self) -> None:
        self._http.close()

    def _check_gateway(self, url: str, token: str) -> str | None:
        try:
            for path in ("/readyz", "/v1/status"):
                response = self._http.get(url + path, headers={"Authorization": f"Bearer {token}"})
                if response.status_code != httpx.codes.OK:
                    return f"{path} answered {response.status_code} {response.text}"
        except httpx.TransportError as error:
            return repr(error)
        try:
            status = msgspec.json.decode(response.content, type=StatusResponse)
        except ValueError as error:
            return f"/v1/status is not the response of a gateway: {error}"
        if self._awaits_moves and status.placement and status.placement.is_moving:
            return "replicas are moving, which restarts nodes too"
        if self._required_node and not any(
            node.name == self._required_node and node.reachable for node in status.nodes
        ):
            return f"{self._required_node} does not answer"
        # Not `healthy`: another site's block or outage must not prevent this site's start or restart.
        if status.replicas_healthy and status.active_version is not None:
            return None
        return f"/v1/status answered {response.text}"
