"""etcd membership. A member that lost its log cannot restart under its old member id."""

import ssl
from typing import Any

import httpx

from tenbridge.cluster.descriptions import EtcdDescription, OperatorDescription
from tenbridge.cluster.organisation import CA_FILE, CERTIFICATE_FILE, KEY_FILE
from tenbridge.cluster.processes import poll_until
from tenbridge.errors import UnavailableError

# etcd refuses membership changes until its members have been connected for 5 seconds.
_RECONFIGURATION_TIMEOUT_S = 30
_REQUEST_TIMEOUT_S = 2


class EtcdMembership:
    """Calls etcd's JSON gateway with the certificate of `member`."""

    def __init__(self, operator: OperatorDescription, member: EtcdDescription) -> None:
        kit = operator.kit_directory / member.name
        self._member = member
        self._context = ssl.create_default_context(cafile=kit / CA_FILE)
        self._context.load_cert_chain(kit / CERTIFICATE_FILE, kit / KEY_FILE)

    def is_serving(self, member: EtcdDescription) -> bool:
        """Return whether `member` answers a linearizable read, for which it needs a quorum."""
        try:
            self._call(member, "kv/range", {"key": "AA=="})
        except UnavailableError:
            return False
        return True

    def replace_member(self, peer: EtcdDescription) -> None:
        """Give the member a new id through `peer`. It must then start with an empty data directory."""
        errors: list[UnavailableError] = []

        def attempt_replacement() -> bool:
            try:
                for listed in self._call(peer, "cluster/member/list", {})["members"]:
                    if self._member.peer_url in listed["peerURLs"]:
                        self._call(peer, "cluster/member/remove", {"ID": listed["ID"]})
                self._call(peer, "cluster/member/add", {"peerURLs": [self._member.peer_url]})
            except UnavailableError as error:
                errors.append(error)
                return False
            return True

        if not poll_until(attempt_replacement, _RECONFIGURATION_TIMEOUT_S, interval_s=0.5):
            raise UnavailableError(f"name={self._member.name} could not rejoin etcd: {errors[-1]}")

    def _call(self, member: EtcdDescription, path: str, request: dict[str, Any]) -> Any:
        url = f"{member.url}/v3/{path}"
        try:
            response = httpx.post(
                url, json=request, verify=self._context, timeout=_REQUEST_TIMEOUT_S, trust_env=False
            )
        except httpx.TransportError as error:
            raise UnavailableError(f"url={url}: {error!r}") from error
        if response.is_error:
            raise UnavailableError(f"url={url}: {response.text}")
        return response.json()
