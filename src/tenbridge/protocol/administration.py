"""Changes of a site's policy and named tokens. Shard 0's log stores these messages."""

from msgspec import Struct

from tenbridge.protocol.admin_api import PolicyChange, PolicyResponse
from tenbridge.protocol.method import Caller, Empty, Method
from tenbridge.protocol.policy import StoredToken
from tenbridge.protocol.write_keys import OptionalOrigin


class PolicyUpdate(Struct, frozen=True, tag="policy"):
    """`other_sites` are the members that `change` may name."""

    change: PolicyChange
    other_sites: list[str]


class TokenCreation(Struct, frozen=True, tag="creation"):
    """`keeps_expired` is false only in earlier releases' logs, whose creations removed all expired tokens."""

    token: StoredToken
    keeps_expired: bool = False


class TokenRevocation(Struct, frozen=True, tag="revocation"):
    name: str


AdminAction = PolicyUpdate | TokenCreation | TokenRevocation


class AdminRequest(Struct, frozen=True):
    """The first request with a `key` is applied. Every later one gets the outcome of the first."""

    key: bytes
    action: AdminAction
    origin: OptionalOrigin = None


class AdminOutcome(Struct, frozen=True):
    """The resulting policy, the affected token, or the code and detail of a refusal."""

    policy: PolicyResponse | None = None
    token: StoredToken | None = None
    refusal: tuple[str, str] | None = None


# Served by the replicas of shard 0.
DESCRIBE_POLICY = Method("describe_policy", Empty, PolicyResponse, Caller.OWN_GATEWAY)
COMMIT_ADMIN_ACTION = Method("commit_admin_action", AdminRequest, AdminOutcome, Caller.OWN_GATEWAY)
# Takes the key of an `AdminRequest` or a resize. Once it returns, that request changes nothing.
CANCEL_ADMIN_ACTION = Method("cancel_admin_action", bytes, Empty, Caller.OWN_GATEWAY, since_level=2)
