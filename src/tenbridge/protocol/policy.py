"""A site's policy toward other members, and its named tokens. Shard 0's log replicates both."""

from typing import Annotated

from msgspec import Meta, Struct

from tenbridge.config import TokenRole
from tenbridge.protocol.method import Caller, Empty, Method

Quota = Annotated[int, Meta(ge=1, le=1_000_000_000)]


class SitePolicy(Struct, frozen=True, kw_only=True):
    """What other members get. Each change increases `revision` by one.

    Quotas are in queries per minute. `default_quota` applies to each member that is not in `quotas`.
    """

    revision: int = 0
    released_fields: frozenset[str] = frozenset()
    serve_foreign: bool = True
    blocked_sites: frozenset[str] = frozenset()
    default_quota: Quota | None = None
    quotas: dict[str, Quota] = {}

    def is_serving(self, site: str) -> bool:
        return self.serve_foreign and site not in self.blocked_sites

    def get_quota(self, site: str) -> int | None:
        return self.quotas.get(site, self.default_quota)


class StoredToken(Struct, frozen=True, kw_only=True):
    """Times are in seconds since the epoch. The secret itself is never stored."""

    name: str
    role: TokenRole
    sha256: str
    created_at: float
    expires_at: float
    created_by: str
    is_revoked: bool = False
    # Set until the site is reopened, if a revocation may have been lost.
    is_suspended: bool = False


class TokensReply(Struct, frozen=True):
    """`tokens` is None when the caller already has `token_revision`."""

    token_revision: int
    tokens: list[StoredToken] | None


ANNOUNCE_POLICY = Method("announce_policy", SitePolicy, Empty, Caller.OWN_NODE)
# From the nodes without shard 0 to its replicas, which need it after they have all lost their data.
REINSTATE_POLICY = Method("reinstate_policy", SitePolicy, Empty, Caller.OWN_NODE)
# The queries that the sender has answered since its last report, by member with a quota.
REPORT_QUOTA_USAGE = Method("report_quota_usage", dict[str, int], Empty, Caller.OWN_NODE)

# Served by the replicas of shard 0. `READ_TOKENS` takes the caller's token revision, `REVOKE_TOKEN` a digest.
READ_POLICY = Method("read_policy", Empty, SitePolicy, Caller.OWN_GATEWAY | Caller.OWN_NODE)
READ_TOKENS = Method("read_tokens", int, TokensReply, Caller.OWN_GATEWAY)
COMMIT_POLICY = Method("commit_policy", SitePolicy, Empty, Caller.OWN_GATEWAY)
ADD_TOKEN = Method("add_token", StoredToken, Empty, Caller.OWN_GATEWAY)
REVOKE_TOKEN = Method("revoke_token", str, Empty, Caller.OWN_GATEWAY)
