"""The messages by which a site detects that it has lost data, and closes. See `node/state/data_loss.py`."""

import secrets

from msgspec import Struct, field

from tenbridge.protocol.method import Caller, Empty, Method
from tenbridge.protocol.policy import SitePolicy


def create_random_id() -> str:
    return secrets.token_hex(8)


class DataLoss(Struct, frozen=True):
    """Each `loss_id` closes the site once. `suspends_tokens` says that revocations may have been lost."""

    reason: str
    loss_id: str = field(default_factory=create_random_id)
    suspends_tokens: bool = False


class NodeHistory(Struct, frozen=True):
    """A node's copy of the policy, and those of its shards that have adopted a rollout record."""

    policy: SitePolicy
    initialized_shards: list[int]


READ_NODE_HISTORY = Method("read_node_history", Empty, NodeHistory, Caller.OWN_NODE)
# Takes the `data_loss_id` of the sender's configuration.
ANNOUNCE_DATA_LOSS = Method("announce_data_loss", str, Empty, Caller.OWN_NODE)

# Served by the leader of shard 0.
CLOSE_SITE = Method("close_site", DataLoss, Empty, Caller.OWN_NODE)
# Takes the site id that the caller has stored, and returns the present one. "" stands for none.
VERIFY_SITE_ID = Method("verify_site_id", str, str, Caller.OWN_GATEWAY | Caller.OWN_NODE)
