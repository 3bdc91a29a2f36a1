"""Bearer tokens. Only their SHA-256 digests are stored."""

import hashlib
import secrets
from collections.abc import Iterable

from tenbridge.config import TokenEntry, TokenRole
from tenbridge.errors import AuthenticationError


def hash_token(secret: str) -> str:
    return hashlib.sha256(secret.encode(errors="replace")).hexdigest()


def create_token(name: str, role: TokenRole) -> tuple[str, TokenEntry]:
    secret = f"tb_{secrets.token_urlsafe(32)}"
    return secret, TokenEntry(name=name, role=role, sha256=hash_token(secret))


class TokenVerifier:
    def __init__(self, entries: Iterable[TokenEntry]) -> None:
        self._entries = {entry.sha256: entry for entry in entries}

    def authenticate(self, authorization_header: str | None) -> TokenEntry:
        scheme, _, secret = (authorization_header or "").partition(" ")
        if scheme.lower() != "bearer":
            raise AuthenticationError("the Authorization header must be 'Bearer TOKEN'")
        entry = self._entries.get(hash_token(secret.strip()))
        if entry is None:
            raise AuthenticationError("the bearer token is not valid at this server")
        return entry
