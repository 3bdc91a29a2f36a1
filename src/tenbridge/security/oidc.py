"""OpenID Connect bearer tokens, verified by PyJWT against the issuer's published keys."""

import asyncio
import logging
import math
import ssl
import time
from collections.abc import Collection
from typing import Any, NamedTuple

import jwt

from tenbridge.clock import read_clock
from tenbridge.config import OidcConfig, Principal, TokenRole
from tenbridge.errors import AuthenticationError, ConfigurationError, PermissionDeniedError, UnavailableError

logger = logging.getLogger(__name__)

# Asymmetric only: with a shared secret, whoever can verify a token can also forge one.
ALGORITHMS = ("RS256", "RS384", "RS512", "PS256", "PS384", "PS512", "ES256", "ES384", "ES512", "EdDSA")
CLOCK_LEEWAY_S = 30
FETCH_TIMEOUT_S = 3.0
# Keys are fetched again after `KEY_REFRESH_S`, or for an unknown key id, but not more often than this.
MIN_FETCH_INTERVAL_S = 5.0
KEY_REFRESH_S = 300.0
# While the issuer is unreachable, its last keys stay in use this long.
MAX_KEY_AGE_S = 3_600.0
MAX_CACHED_TOKENS = 4_096


class _VerifiedToken(NamedTuple):
    name: str
    roles: list[TokenRole]
    expires_at: float


class _OidcPrincipal(Principal, kw_only=True, frozen=True):
    roles: list[TokenRole]

    def list_roles(self) -> list[TokenRole]:
        return list(dict.fromkeys(self.roles))


class OidcVerifier:
    def __init__(self, config: OidcConfig) -> None:
        try:
            context = ssl.create_default_context(cafile=config.ca_file)
        except OSError as error:
            raise ConfigurationError(f"oidc.ca_file={config.ca_file}: {error}") from error
        self._config = config
        self._client = jwt.PyJWKClient(
            config.jwks_url, cache_jwk_set=False, timeout=FETCH_TIMEOUT_S, ssl_context=context
        )
        self._keys: dict[str | None, jwt.PyJWK] = {}
        self._key_time = self._fetch_time = -math.inf
        self._fetch_task: asyncio.Task[None] | None = None
        # A signature check costs more than the rest of a search's HTTP handling.
        self._verified: dict[str, _VerifiedToken] = {}

    async def authenticate(self, secret: str, allowed_roles: Collection[str]) -> Principal:
        key_age_s = read_clock() - self._key_time
        if key_age_s > KEY_REFRESH_S:
            self._start_fetch()
        token = self._verified.get(secret)
        if token is None or time.time() >= token.expires_at or key_age_s > MAX_KEY_AGE_S:
            token = await self._verify_token(secret)
            if len(self._verified) >= MAX_CACHED_TOKENS:
                self._verified.clear()
            self._verified[secret] = token
        if not token.roles:
            raise PermissionDeniedError(f"no value of claim={self._config.role_claim!r} maps to a role")
        role = next((role for role in token.roles if role in allowed_roles), token.roles[0])
        return _OidcPrincipal(name=token.name, role=role, roles=token.roles)

    async def _verify_token(self, secret: str) -> _VerifiedToken:
        config = self._config
        try:
            claims = jwt.decode(
                secret,
                await self._get_key(jwt.get_unverified_header(secret).get("kid")),
                algorithms=ALGORITHMS,
                audience=config.audience,
                issuer=config.issuer,
                leeway=CLOCK_LEEWAY_S,
                options={"require": ["exp", config.name_claim]},
            )
        except (jwt.InvalidAudienceError, jwt.InvalidIssuerError) as error:
            expected = f"iss={config.issuer!r} and aud={config.audience!r}"
            raise AuthenticationError(f"the OIDC token is not valid: {error}; expected {expected}") from error
        except (jwt.PyJWTError, ValueError, RecursionError) as error:
            raise AuthenticationError(f"the OIDC token is not valid: {error}") from error
        values = _read_claim(claims, config.role_claim)
        roles = [role for value, role in config.roles.items() if value in values]
        return _VerifiedToken(f"oidc:{claims[config.name_claim]}", roles, float(claims["exp"]))

    async def _get_key(self, key_id: str | None) -> jwt.PyJWK:
        if key_id not in self._keys or read_clock() - self._key_time > MAX_KEY_AGE_S:
            await asyncio.shield(self._start_fetch())
        if read_clock() - self._key_time > MAX_KEY_AGE_S:
            raise UnavailableError("this gateway could not fetch the keys of the OIDC issuer")
        if key_id not in self._keys:
            raise AuthenticationError("the OIDC token names a key that its issuer does not publish")
        return self._keys[key_id]

    def _start_fetch(self) -> "asyncio.Task[None]":
        task = self._fetch_task
        if task is None or (task.done() and read_clock() - self._fetch_time >= MIN_FETCH_INTERVAL_S):
            self._fetch_time = read_clock()
            task = self._fetch_task = asyncio.create_task(self._fetch_keys(), name="fetch OIDC keys")
        return task

    async def _fetch_keys(self) -> None:
        try:
            key_set = await asyncio.to_thread(self._client.get_jwk_set)
        except (jwt.PyJWTError, ValueError, OSError) as error:
            logger.warning("could not fetch jwks_url=%s: %s", self._config.jwks_url, error)
            return
        self._keys = {key.key_id: key for key in key_set.keys if key.public_key_use in (None, "sig")}
        self._key_time = read_clock()
        self._verified.clear()


def _read_claim(claims: dict[str, Any], name: str) -> list[Any]:
    """`name` is a top-level claim or, failing that, a dotted path such as `realm_access.roles`."""
    value: Any = claims
    for key in [name] if name in claims else name.split("."):
        value = value.get(key) if isinstance(value, dict) else None
    return value if isinstance(value, list) else [value]
