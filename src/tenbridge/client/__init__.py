"""The Python SDK, described in docs/reference/sdk.md."""

from tenbridge.client.coordinator import AsyncCoordinatorClient, CoordinatorClient
from tenbridge.client.gateway import AsyncClient, Client

__all__ = ["AsyncClient", "AsyncCoordinatorClient", "Client", "CoordinatorClient"]
