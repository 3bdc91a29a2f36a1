"""The policy and the named tokens, as part of shard 0's state."""

import hashlib

import msgspec
from msgspec import UNSET
from msgspec.structs import replace

from tenbridge.errors import (
    ConflictError,
    InvalidRequestError,
    LimitExceededError,
    NotFoundError,
    TenbridgeError,
)
from tenbridge.protocol.admin_api import (
    PolicyChange,
    PolicyResponse,
    describe_share_filters,
    encode_share_filters,
)
from tenbridge.protocol.administration import (
    AdminAction,
    AdminOutcome,
    PolicyUpdate,
    TokenCreation,
    TokenRevocation,
)
from tenbridge.protocol.data_loss import DataLoss, PolicyCopy
from tenbridge.protocol.policy import (
    OTHER_MEMBERS,
    REASON_SEPARATOR,
    SitePolicy,
    StoredToken,
    TrainingSettings,
)
from tenbridge.storage.policy_recovery import PolicyRecovery, add_restrictions

MAX_TOKENS = 5_000
_RESET_SETTINGS = ("serve_foreign", "send_terms", "release_matched_terms", "train")


class AccessState(msgspec.Struct):
    """`tokens` is keyed by digest. A revoked token stays until it expires, so no late retry restores it.

    `import_digests` identifies, by node name, the configured training settings that were imported last.
    `default_revision` is the policy's settings revision for as long as no administrator has changed it.
    """

    policy: SitePolicy = msgspec.field(default_factory=SitePolicy)
    token_revision: int = 0
    tokens: dict[str, StoredToken] = {}
    training: TrainingSettings = msgspec.field(default_factory=TrainingSettings)
    import_digests: dict[str, bytes] = {}
    site_id: str = ""
    policy_recovery: PolicyRecovery | None = None
    default_revision: int = 0

    def apply_action(self, action: AdminAction) -> AdminOutcome:
        """A refused action changes nothing."""
        try:
            match action:
                case PolicyUpdate(change, other_sites):
                    self._check_change(change, other_sites)
                    self._change_policy(change)
                    return AdminOutcome(policy=self.describe_policy())
                case TokenCreation(token, keeps_expired):
                    if (refusal := self.add_token(token, keeps_expired)) is not None:
                        raise refusal
                    return AdminOutcome(token=token)
                case TokenRevocation(name):
                    self.revoke_token(sha256 := self._find_newest_token(name).sha256)
                    return AdminOutcome(token=self.tokens[sha256])
        except TenbridgeError as error:
            return AdminOutcome(refusal=(error.code, error.detail))

    def describe_policy(self) -> PolicyResponse:
        policy, training = msgspec.to_builtins((self.policy, self.training), order="deterministic")
        policy["closure_id"] = self.policy.closure_revision if self.policy.closed_reason else None
        policy["share_filters"] = describe_share_filters(self.policy.share_filters)
        return msgspec.convert(policy | training, PolicyResponse)

    def set_policy(self, policy: SitePolicy) -> TenbridgeError | None:
        """Compare and swap on the revision, so that a delayed change cannot undo a later one.

        A shard without a policy accepts any revision, so that it can continue from the one that it has lost.
        """
        if self.policy.revision in (0, policy.revision - 1):
            self.policy = policy
        elif policy != self.policy:
            return ConflictError(f"the policy was changed concurrently to revision={self.policy.revision}")
        return None

    def close_site(self, loss: DataLoss, time_ms: int) -> None:
        """Processes cache the policy by revision, so it jumps to `time_ms`, beyond every lost revision."""
        policy = self.policy
        if loss.loss_id in policy.loss_ids:
            return
        revision, settings_revision = max(policy.revision + 1, time_ms), policy.get_settings_revision()
        self.policy = replace(
            policy,
            revision=revision,
            closure_revision=revision,
            settings_revision=settings_revision,
            closed_reason=REASON_SEPARATOR.join(dict.fromkeys([*policy.list_closed_reasons(), loss.reason])),
            loss_ids=policy.loss_ids | {loss.loss_id},
        )
        if loss.suspends_tokens:
            self._set_token_suspension(True)
        if loss.suspends_tokens or loss.resets_policy:
            recovery = self.policy_recovery or PolicyRecovery("", settings_revision, settings_revision)
            self.policy_recovery = replace(recovery, loss_id=loss.loss_id, may_relax=loss.resets_policy)
        if loss.resets_policy:
            settings = self.describe_policy()
            enabled_settings = {name for name in _RESET_SETTINGS if getattr(settings, name)}
            self.policy = replace(
                self.policy,
                serve_foreign=False,
                send_terms=False,
                release_matched_terms=False,
                is_reset=True,
                reset_settings=policy.reset_settings | enabled_settings,
            )
            self.training = replace(self.training, train=False)

    def needs_policy_copy(self, copy: PolicyCopy) -> bool:
        tokens = filter(None, map(self.tokens.get, copy.revoked_digests))
        return self._precedes_loss(copy) or not all(token.is_revoked for token in tokens)

    def create_copy(self) -> PolicyCopy:
        revoked_digests = tuple(sha256 for sha256, token in self.tokens.items() if token.is_revoked)
        return PolicyCopy(self.policy, self.training, revoked_digests=revoked_digests)

    def _precedes_loss(self, copy: PolicyCopy) -> bool:
        """The restrictions of a reset policy are nobody's choice, so they must not replace a real copy."""
        if (recovery := self.policy_recovery) is None or recovery.loss_id in copy.policy.loss_ids:
            return False
        return not copy.policy.is_reset

    def reinstate_policy(self, copy: PolicyCopy) -> None:
        """Continue from a copy that precedes the loss, unless the policy was changed since.

        A revocation is final, so it applies whatever the age of the copy.
        """
        for sha256 in copy.revoked_digests:
            self.revoke_token(sha256)
        if self.policy_recovery is not None and self._precedes_loss(copy):
            policy = self.policy_recovery.merge_policy(self.policy, copy)
            self.training = self.policy_recovery.merge_training(self.training, copy)
            # The nodes' configured restrictions are imported again.
            self.import_digests = {}
            self.policy = replace(
                policy,
                revision=max(self.policy.revision, copy.policy.revision) + 1,
                closed_reason=self.policy.closed_reason,
                loss_ids=self.policy.loss_ids,
                settings_revision=self.policy_recovery.policy_revision,
                closure_revision=self.policy.closure_revision,
            )

    def restore_policy(self, copy: PolicyCopy) -> None:
        """Apply a backup's policy. It replaces a lost one, and restricts any other."""
        self.reinstate_policy(copy)
        if (restricted := add_restrictions(self.policy, self.training, copy)) != (self.policy, self.training):
            self.policy, self.training = restricted
            self._advance_policy_revision()

    def has_default_policy(self) -> bool:
        return self.policy.get_settings_revision() == self.default_revision

    def _advance_policy_revision(self) -> None:
        """Record a change that no administrator has made."""
        has_default_policy = self.has_default_policy()
        self.policy = replace(self.policy, revision=self.policy.revision + 1)
        if has_default_policy and self.policy_recovery is None:
            self.policy = replace(self.policy, settings_revision=None)
            self.default_revision = self.policy.revision

    def has_imported(self, node_name: str, settings: TrainingSettings) -> bool:
        return self.import_digests.get(node_name) == _hash_settings(settings)

    def import_training(
        self, node_name: str, settings: TrainingSettings, keeps_default_policy: bool = True
    ) -> None:
        """Add a node's configured restrictions, once, so that its restart undoes no later policy change."""
        if self.has_imported(node_name, settings):
            return
        self.import_digests[node_name] = _hash_settings(settings)
        terms = tuple(sorted({*self.training.excluded_terms, *settings.excluded_terms}))
        strictest = TrainingSettings(self.training.train and settings.train, terms)
        if strictest != self.training:
            self.training = strictest
            if keeps_default_policy:
                self._advance_policy_revision()
            else:
                self.policy = replace(self.policy, revision=self.policy.revision + 1)

    def add_token(self, token: StoredToken, keeps_expired: bool = False) -> TenbridgeError | None:
        if token.sha256 in self.tokens:
            return None
        unexpired = {key: each for key, each in self.tokens.items() if each.expires_at > token.created_at}
        if any(each.name == token.name and not each.is_revoked for each in unexpired.values()):
            return ConflictError(f"name={token.name!r} belongs to a valid token; revoke that one first")
        if len(unexpired) >= MAX_TOKENS:
            return LimitExceededError(f"the site has reached the limit of {MAX_TOKENS} unexpired tokens")
        if keeps_expired:
            self._remove_displaced_tokens(token)
        else:
            self.tokens = unexpired
        self.tokens[token.sha256] = token
        self._advance_token_revision(token.sha256)
        return None

    def revoke_token(self, sha256: str) -> None:
        if (token := self.tokens.get(sha256)) is not None and not token.is_revoked:
            self.tokens[sha256] = replace(token, is_revoked=True)
            self._advance_token_revision(sha256)

    def _remove_displaced_tokens(self, token: StoredToken) -> None:
        """Free only the name and the capacity that `token` needs, because its creator's clock may be fast."""
        self.tokens = {
            key: each
            for key, each in self.tokens.items()
            if each.name != token.name or each.expires_at > token.created_at
        }
        if len(self.tokens) >= MAX_TOKENS:
            del self.tokens[min(self.tokens, key=lambda key: (self.tokens[key].expires_at, key))]

    def _check_change(self, change: PolicyChange, other_sites: list[str]) -> None:
        """A misspelt name would leave the intended member served. A former member can still be removed."""
        policy = self.policy
        known_sites = {*other_sites, *policy.blocked_sites, *policy.quotas, *policy.share_filters}
        for parameter in ("block_sites", "unblock_sites", "quotas", "share_filters"):
            for site in getattr(change, parameter) or ():
                if site not in known_sites - {OTHER_MEMBERS} and (parameter, site) != (
                    "share_filters",
                    OTHER_MEMBERS,
                ):
                    raise InvalidRequestError(f"{parameter} names site={site!r}, which is not another member")
        if change.if_revision not in (None, policy.revision):
            raise ConflictError(f"if_revision={change.if_revision} differs from revision={policy.revision}")
        if change.if_closure_id not in (None, policy.closure_revision):
            raise ConflictError(
                f"if_closure_id={change.if_closure_id} differs from closure_id={policy.closure_revision}, "
                "so the site has lost data again; check the policy before you reopen it"
            )

    def _change_policy(self, change: PolicyChange) -> None:
        policy, fields, terms = self.policy, change.released_fields, change.excluded_terms
        self.policy_recovery = None
        self.policy = replace(
            policy,
            revision=policy.revision + 1,
            released_fields=policy.released_fields if fields is UNSET else frozenset(fields),
            serve_foreign=policy.serve_foreign if change.serve_foreign is UNSET else change.serve_foreign,
            blocked_sites=policy.blocked_sites.difference(change.unblock_sites).union(change.block_sites),
            default_quota=policy.default_quota if change.default_quota is UNSET else change.default_quota,
            quotas={site: quota for site, quota in {**policy.quotas, **change.quotas}.items() if quota},
            send_terms=policy.send_terms if change.send_terms is UNSET else change.send_terms,
            release_matched_terms=policy.release_matched_terms
            if change.release_matched_terms is UNSET
            else change.release_matched_terms,
            require_purpose=policy.require_purpose
            if change.require_purpose is UNSET
            else change.require_purpose,
            default_private=policy.default_private
            if change.default_private is UNSET
            else change.default_private,
            share_filters=policy.share_filters
            if change.share_filters is UNSET
            else encode_share_filters(change.share_filters or {}),
            is_reset=False,
            reset_settings=frozenset(
                name for name in policy.reset_settings if getattr(change, name) is UNSET and not change.reopen
            ),
            settings_revision=None,
            closed_reason=None if change.reopen else policy.closed_reason,
        )
        self.training = TrainingSettings(
            self.training.train if change.train is UNSET else change.train,
            self.training.excluded_terms if terms is UNSET else tuple(sorted(set(terms))),
        )
        if change.reopen:
            self._set_token_suspension(False)

    def _find_newest_token(self, name: str) -> StoredToken:
        """Only the newest token of a name can be valid."""
        for token in reversed(self.tokens.values()):
            if token.name == name:
                return token
        raise NotFoundError(f"name={name!r} names no token of this site")

    def _set_token_suspension(self, is_suspended: bool) -> None:
        self.tokens = {key: replace(token, is_suspended=is_suspended) for key, token in self.tokens.items()}
        self._advance_token_revision(str(self.policy.revision))

    def _advance_token_revision(self, cause: str) -> None:
        """A counter would repeat its values after a restore, and a gateway would then keep a stale copy."""
        digest = hashlib.sha256(f"{self.token_revision} {cause}".encode()).digest()
        self.token_revision = int.from_bytes(digest[:7])


def _hash_settings(settings: TrainingSettings) -> bytes:
    return hashlib.sha256(msgspec.msgpack.encode(settings)).digest()
