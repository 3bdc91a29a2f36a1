"""The policy and the named tokens, as part of shard 0's state. A repeated command changes nothing."""

import hashlib

import msgspec

from tenbridge.errors import ConflictError, LimitExceededError, TenbridgeError
from tenbridge.protocol.policy import SitePolicy, StoredToken

MAX_TOKENS = 5_000


class AccessState(msgspec.Struct):
    """`tokens` is keyed by digest. A revoked token stays until it expires, so no late retry restores it."""

    policy: SitePolicy = msgspec.field(default_factory=SitePolicy)
    token_revision: int = 0
    tokens: dict[str, StoredToken] = {}

    def set_policy(self, policy: SitePolicy) -> TenbridgeError | None:
        """Compare and swap on the revision, so that a delayed change cannot undo a later one.

        A shard without a policy accepts any revision, so that it can continue from the one that it has lost.
        """
        if self.policy.revision in (0, policy.revision - 1):
            self.policy = policy
        elif policy != self.policy:
            return ConflictError(f"the policy was changed concurrently to revision={self.policy.revision}")
        return None

    def add_token(self, token: StoredToken) -> TenbridgeError | None:
        if token.sha256 in self.tokens:
            return None
        unexpired = {key: each for key, each in self.tokens.items() if each.expires_at > token.created_at}
        if any(each.name == token.name and not each.is_revoked for each in unexpired.values()):
            return ConflictError(f"name={token.name!r} belongs to a valid token; revoke that one first")
        if len(unexpired) >= MAX_TOKENS:
            return LimitExceededError(f"the site has reached the limit of {MAX_TOKENS} unexpired tokens")
        self.tokens = unexpired | {token.sha256: token}
        self._advance_token_revision(token.sha256)
        return None

    def revoke_token(self, sha256: str) -> None:
        if (token := self.tokens.get(sha256)) is not None and not token.is_revoked:
            self.tokens[sha256] = msgspec.structs.replace(token, is_revoked=True)
            self._advance_token_revision(sha256)

    def _advance_token_revision(self, sha256: str) -> None:
        """A counter would repeat its values after a restore, and a gateway would then keep a stale copy."""
        digest = hashlib.sha256(f"{self.token_revision} {sha256}".encode()).digest()
        self.token_revision = int.from_bytes(digest[:7])
