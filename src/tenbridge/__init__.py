"""Federated search across sites that keep their documents.

The exports are imported on first use, so that server processes do not load the SDK.
"""

from importlib import import_module
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from tenbridge.client import AsyncClient, AsyncCoordinatorClient, Client, CoordinatorClient
    from tenbridge.encoder.loading import load_encoder
    from tenbridge.errors import TenbridgeError

__all__ = [
    "AsyncClient",
    "AsyncCoordinatorClient",
    "Client",
    "CoordinatorClient",
    "TenbridgeError",
    "load_encoder",
]

_EXPORT_MODULES = dict.fromkeys(__all__, "tenbridge.client") | {
    "TenbridgeError": "tenbridge.errors",
    "load_encoder": "tenbridge.encoder.loading",
}

if not TYPE_CHECKING:

    def __getattr__(name: str) -> object:
        if name not in _EXPORT_MODULES:
            raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
        return getattr(import_module(_EXPORT_MODULES[name]), name)
