"""A site's policy toward other members, and its named tokens. Shard 0's log replicates both."""

import unicodedata
from typing import Annotated

from msgspec import Meta, Struct

from tenbridge.config import TokenRole
from tenbridge.protocol.method import Caller, Empty, Method

REASON_SEPARATOR = "; "
RESTORE_REASON = "it was restored from nothing"
# The key of the share filter for the members that have none of their own.
OTHER_MEMBERS = "*"
# The Hangul fillers and the empty Braille pattern are invisible, but count as letters or symbols.
_BLANK_CHARACTERS = "\u115f\u1160\u3164\uffa0\u2800"

# Filters that a document must all pass. They are JSON, because keys depend on the term index's format.
ShareFilter = tuple[str, ...]
Quota = Annotated[int, Meta(ge=1, le=1_000_000_000)]


class SitePolicy(Struct, frozen=True, kw_only=True):
    """What other members get. Each change increases `revision`.

    Quotas are in queries per minute. `default_quota` applies to each member that is not in `quotas`.
    `closed_reason` is set from a loss of data until the site is reopened. `loss_ids` names all such losses.
    `closure_revision` is the revision with which the last of them closed the site.
    `is_reset` says that a loss has turned the settings off, and no copy or change has followed.
    `reset_settings` names those that nobody has chosen since, until the site is reopened.
    `settings_revision` is the revision at which the settings were chosen, if closures have followed.
    """

    revision: int = 0
    released_fields: frozenset[str] = frozenset()
    serve_foreign: bool = True
    blocked_sites: frozenset[str] = frozenset()
    default_quota: Quota | None = None
    quotas: dict[str, Quota] = {}
    closed_reason: str | None = None
    loss_ids: frozenset[str] = frozenset()
    closure_revision: int = 0
    is_reset: bool = False
    reset_settings: frozenset[str] = frozenset()
    settings_revision: int | None = None
    send_terms: bool = True
    release_matched_terms: bool = True
    # Gives every foreign search in the audit log a purpose. It is off because it refuses the programs that
    # send none. Turn it on where a rule requires a stated purpose (journal/share-filters.md).
    require_purpose: bool = False
    # A forgotten flag then shares nothing. It is off because loads without flags would share no document.
    # Turn it on where each document must be released explicitly (journal/share-filters.md).
    default_private: bool = False
    share_filters: dict[str, ShareFilter] = {}

    def get_settings_revision(self) -> int:
        """This orders copies, because a closure also moves an outdated policy's `revision` to the present."""
        return self.revision if self.settings_revision is None else self.settings_revision

    def is_serving(self, site: str) -> bool:
        return self.closed_reason is None and self.serve_foreign and site not in self.blocked_sites

    def list_closed_reasons(self) -> list[str]:
        return self.closed_reason.split(REASON_SEPARATOR) if self.closed_reason else []

    def get_quota(self, site: str) -> int | None:
        return self.quotas.get(site, self.default_quota)

    def get_share_filter(self, site: str) -> ShareFilter:
        return _get_share_filter(self.share_filters, site) if self.share_filters else ()

    def admits_purpose(self, purpose: str | None) -> bool:
        return not self.require_purpose or is_stated_purpose(purpose)


class SharingRules(Struct, frozen=True):
    """A shard's copy of the part of the policy that its puts and access requests obey."""

    revision: int = 0
    default_private: bool = False
    share_filters: dict[str, ShareFilter] = {}

    def get_share_filter(self, site: str) -> ShareFilter:
        return _get_share_filter(self.share_filters, site)

    def get_private_default(self, policy: SitePolicy) -> bool:
        """Return `default_private` under the newer `policy`. One that a loss has reset relaxes nothing."""
        return policy.default_private or (policy.is_reset and self.default_private)

    def adopt_policy(self, policy: SitePolicy) -> "SharingRules":
        if policy.revision <= self.revision:
            return self
        return SharingRules(policy.revision, self.get_private_default(policy), policy.share_filters)


class ShardPolicy(Struct, frozen=True):
    shard: int
    policy: SitePolicy


def is_stated_purpose(purpose: str | None) -> bool:
    """Spaces, control characters and invisible ones state nothing."""
    return any(
        unicodedata.category(character)[0] not in "CMZ" and character not in _BLANK_CHARACTERS
        for character in purpose or ""
    )


def _get_share_filter(share_filters: dict[str, ShareFilter], site: str) -> ShareFilter:
    return share_filters.get(site, share_filters.get(OTHER_MEMBERS, ()))


class TrainingSettings(Struct, frozen=True):
    """The part of the policy that only rounds read. It can be large, so nodes do not announce it."""

    train: bool = True
    excluded_terms: tuple[str, ...] = ()


class ImportReply(Struct, frozen=True):
    """`blocker` says why the site must not train, whatever `settings` allow."""

    settings: TrainingSettings
    blocker: str | None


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


class QuotaUsage(Struct):
    """One member's bucket, as one node knows it.

    `used` drains at the quota's rate. It exceeds the quota when several nodes admitted at once.
    `admitted_fractions` has the running total of queries per node that `used` accounts for. Each query
    counts as a fraction of the quota that admitted it, so a lowered quota scales unreported queries too.
    """

    used: float
    quota: Quota
    admitted_fractions: dict[str, float] = {}


class TokensReply(Struct, frozen=True):
    """`tokens` is None when the caller already has `token_revision`."""

    token_revision: int
    tokens: list[StoredToken] | None


ANNOUNCE_POLICY = Method("announce_policy", SitePolicy, Empty, Caller.OWN_NODE)
# The sender's bucket of each member with a quota.
REPORT_QUOTA_USAGE = Method("report_quota_usage", dict[str, QuotaUsage], Empty, Caller.OWN_NODE)
READ_CONFIGURED_TRAINING = Method("read_configured_training", Empty, TrainingSettings, Caller.OWN_NODE)
# Returns the node's time of day, in seconds since the epoch.
READ_WALL_TIME = Method("read_wall_time", Empty, float, Caller.OWN_GATEWAY)

# Served by the shard's leader.
ADOPT_SHARING_RULES = Method("adopt_sharing_rules", ShardPolicy, Empty, Caller.OWN_GATEWAY)

# Served by the replicas of shard 0. `READ_TOKENS` takes the caller's token revision.
READ_POLICY = Method("read_policy", Empty, SitePolicy, Caller.OWN_NODE | Caller.OWN_GATEWAY)
READ_TOKENS = Method("read_tokens", int, TokensReply, Caller.OWN_GATEWAY)
# Takes the settings in configuration files, by node name.
IMPORT_TRAINING_SETTINGS = Method(
    "import_training_settings", dict[str, TrainingSettings], ImportReply, Caller.OWN_NODE
)
