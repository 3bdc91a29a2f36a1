"""Readiness of a local cluster, as its gateways report it."""

import ssl

import httpx

from tenbridge.cluster.state import ClusterState


class ReadinessProbe:
    """Asks each gateway until it has been ready once."""

    def __init__(self, state: ClusterState) -> None:
        self._tokens = {url: site.tokens["admin"] for site in state.sites for url in site.gateway_urls}
        context = ssl.create_default_context(cafile=state.ca_file)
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
        status = response.json()
        if status["healthy"] and status["active_version"] is not None:
            return None
        return f"/v1/status answered {response.text}"
