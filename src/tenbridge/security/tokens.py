"""Bearer tokens. Only their SHA-256 digests are stored."""

import hashlib
import secrets
from collections.abc import Collection, Iterable
from typing import Protocol

from tenbridge.config import Principal, TokenEntry, TokenRole
from tenbridge.errors import AuthenticationError, PermissionDeniedError

BOOTSTRAP_PREFIX = "tb_"
NAMED_PREFIX = "tbn_"


class MissingRoleError(PermissionDeniedError):
    """The token is valid, but `fields["user"]` has no role."""


class Authenticator(Protocol):
    async def authenticate(self, secret: str, allowed_roles: Collection[str]) -> Principal:
        """Return the user or raise AuthenticationError. Of several roles, an allowed one is preferred."""

    def is_still_valid(self, secret: str) -> bool:
        """Return whether `authenticate`, which has accepted `secret`, would do so again without a wait."""


def hash_token(secret: str) -> str:
    return hashlib.sha256(secret.encode(errors="replace")).hexdigest()


def create_secret(prefix: str = "") -> str:
    return prefix + secrets.token_urlsafe(32)


def create_token(name: str, role: TokenRole) -> tuple[str, TokenEntry]:
    secret = create_secret(BOOTSTRAP_PREFIX)
    return secret, TokenEntry(name=name, role=role, sha256=hash_token(secret))


def parse_authorization(header: str | None) -> str:
    scheme, _, secret = (header or "").partition(" ")
    if scheme.lower() != "bearer":
        raise AuthenticationError("the Authorization header must be 'Bearer TOKEN'")
    return secret.strip()


class TokenVerifier:
    """Accepts the tokens of a configuration file."""

    def __init__(self, entries: Iterable[TokenEntry]) -> None:
        self._entries = {entry.sha256: entry for entry in entries}

    async def authenticate(self, secret: str, allowed_roles: Collection[str]) -> Principal:
        entry = self._entries.get(hash_token(secret))
        if entry is None:
            raise AuthenticationError("the bearer token is not valid at this server")
        return entry

    def is_still_valid(self, secret: str) -> bool:
        return True
