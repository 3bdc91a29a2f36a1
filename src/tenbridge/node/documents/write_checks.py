"""The refusals that all kinds of write share."""

from collections.abc import Iterable

from tenbridge.errors import ConfigurationError, ConflictError
from tenbridge.node.state.shards import LocalShards
from tenbridge.protocol.documents import compute_shard


def create_cancellation_error() -> ConflictError:
    return ConflictError("the write was cancelled through /v1/cancellations, or its condition has failed")


def require_own_ids(shards: LocalShards, shard: int, document_ids: Iterable[str]) -> None:
    """Refuse ids that a gateway has routed by another shard count."""
    if any(compute_shard(each, shards.shard_count) != shard for each in document_ids):
        raise ConfigurationError(
            f"the gateway does not route by the nodes' shard_count={shards.shard_count}; restart it with the "
            "site's present entry"
        )
