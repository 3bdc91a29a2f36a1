"""OpenID Connect bearer tokens, verified by PyJWT against the issuer's published keys."""

import asyncio
import contextlib
import logging
import math
import ssl
import time
from collections.abc import Collection
from typing import Any, NamedTuple

import aiohttp
import jwt
import msgspec

from tenbridge.clock import read_clock
from tenbridge.config import OidcConfig, Principal, TokenRole
from tenbridge.errors import AuthenticationError, ConfigurationError, UnavailableError
from tenbridge.limits import MAX_RESPONSE_HEADER_BYTES
from tenbridge.security.tokens import MissingRoleError

logger = logging.getLogger(__name__)

# Asymmetric only: with a shared secret, whoever can verify a token can also forge one.
# The values are a matching key's `kty` and `crv`.
KEY_TYPES: dict[str, list[tuple[str, str | None]]] = {
    **{name: [("RSA", None)] for name in ("RS256", "RS384", "RS512", "PS256", "PS384", "PS512")},
    "ES256": [("EC", "P-256")],
    "ES384": [("EC", "P-384")],
    "ES512": [("EC", "P-521")],
    "EdDSA": [("OKP", "Ed25519"), ("OKP", "Ed448")],
}
CLOCK_LEEWAY_S = 30
FETCH_TIMEOUT_S = 3.0
MAX_KEY_SET_BYTES = 1024 * 1024
# Keys are fetched again after `KEY_REFRESH_S`, or for an unknown key id, but not more often than this.
MIN_FETCH_INTERVAL_S = 5.0
KEY_REFRESH_S = 300.0
# The fetch starts this much earlier, so that no request waits for it.
PREFETCH_S = 30.0
PREFETCH_INTERVAL_S = 1.0
# While the issuer is unreachable, its last keys stay in use this long.
MAX_KEY_AGE_S = 3_600.0
MAX_CACHED_TOKENS = 4_096

_FETCH_FAILURE = "this gateway could not fetch the keys of the OIDC issuer"


class _KeySet(msgspec.Struct):
    keys: list[dict[str, Any]]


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
        self._context = context
        self._keys: list[jwt.PyJWK] = []
        self._key_time = self._fetch_time = self._failure_time = -math.inf
        self._fetch_task: asyncio.Task[None] | None = None
        # A signature check costs more than the rest of a search's HTTP handling.
        self._verified: dict[str, _VerifiedToken] = {}

    async def authenticate(self, secret: str, allowed_roles: Collection[str]) -> Principal:
        if read_clock() - self._key_time > KEY_REFRESH_S - PREFETCH_S:
            await self._refresh_keys()
        token = self._verified.get(secret)
        if token is None or time.time() >= token.expires_at:
            token = await self._verify_token(secret)
            if len(self._verified) >= MAX_CACHED_TOKENS:
                self._verified.clear()
            self._verified[secret] = token
        role = next((role for role in token.roles if role in allowed_roles), token.roles[0])
        return _OidcPrincipal(name=token.name, role=role, roles=token.roles)

    def is_still_valid(self, secret: str) -> bool:
        token = self._verified.get(secret)
        has_current_keys = read_clock() - self._key_time <= KEY_REFRESH_S
        return has_current_keys and token is not None and time.time() < token.expires_at

    async def prefetch_keys(self) -> None:
        """Call it every `PREFETCH_INTERVAL_S`, so that an idle process has keys and detects outages."""
        if read_clock() - self._key_time > KEY_REFRESH_S - PREFETCH_S:
            await self._start_fetch()

    async def _refresh_keys(self) -> None:
        """Keys older than `KEY_REFRESH_S` are used only after a recent fetch has failed."""
        fetch_task, now = self._start_fetch(), read_clock()
        is_issuer_down = now - self._failure_time < MIN_FETCH_INTERVAL_S + FETCH_TIMEOUT_S
        if now - self._key_time > (MAX_KEY_AGE_S if is_issuer_down else KEY_REFRESH_S):
            await asyncio.shield(fetch_task)
        if read_clock() - self._key_time > MAX_KEY_AGE_S:
            raise UnavailableError(_FETCH_FAILURE)

    async def _verify_token(self, secret: str) -> _VerifiedToken:
        config = self._config
        try:
            header = jwt.get_unverified_header(secret)
            claims = self._decode_claims(secret, await self._find_keys(header))
            expires_at = float(claims["exp"])
        except (jwt.InvalidAudienceError, jwt.InvalidIssuerError) as error:
            expected = f"iss={config.issuer!r} and aud={config.audience!r}"
            raise AuthenticationError(f"the OIDC token is not valid: {error}; expected {expected}") from error
        except (jwt.PyJWTError, ValueError, TypeError, OverflowError, RecursionError) as error:
            raise AuthenticationError(f"the OIDC token is not valid: {error}") from error
        _check_token_type(header, claims)
        user = _read_user_name(claims, config.name_claim)
        return _VerifiedToken(user, _map_roles(claims, config, user), expires_at)

    def _decode_claims(self, secret: str, keys: list[jwt.PyJWK]) -> dict[str, Any]:
        for key in keys:
            with contextlib.suppress(jwt.InvalidSignatureError):
                return jwt.decode(
                    secret,
                    key,
                    algorithms=[key.algorithm_name],
                    audience=self._config.audience,
                    issuer=self._config.issuer,
                    leeway=CLOCK_LEEWAY_S,
                    # `_read_user_name` checks the name claim, and accepts an integer.
                    options={"require": ["exp", self._config.name_claim], "verify_sub": False},
                )
        raise jwt.InvalidSignatureError("its signature matches no key of the issuer")

    async def _find_keys(self, header: dict[str, Any]) -> list[jwt.PyJWK]:
        """Return the keys for the header's `alg` and, if it has one, its `kid`."""

        def select_keys() -> list[jwt.PyJWK]:
            return [
                key
                for key in self._keys
                if key.algorithm_name == header["alg"] and header.get("kid") in (None, key.key_id)
            ]

        if str(header.get("alg")) not in KEY_TYPES:
            raise jwt.InvalidAlgorithmError(f"alg must be one of {', '.join(KEY_TYPES)}")
        if not select_keys():
            await asyncio.shield(self._start_fetch())
        if keys := select_keys():
            return keys
        if self._failure_time > self._key_time:
            raise UnavailableError(_FETCH_FAILURE)
        raise AuthenticationError("the OIDC token names a key that its issuer does not publish")

    def _start_fetch(self) -> "asyncio.Task[None]":
        task = self._fetch_task
        if task is None or (task.done() and read_clock() - self._fetch_time >= MIN_FETCH_INTERVAL_S):
            self._fetch_time = read_clock()
            task = self._fetch_task = asyncio.create_task(self._fetch_keys(), name="fetch OIDC keys")
        return task

    async def _fetch_keys(self) -> None:
        try:
            self._keys = _parse_keys(await self._download_key_set())
        except (aiohttp.ClientError, OSError, ValueError, RecursionError, UnavailableError) as error:
            logger.warning("could not fetch jwks_url=%s: %s", self._config.jwks_url, error)
            self._failure_time = read_clock()
            return
        self._key_time = read_clock()
        self._verified.clear()

    async def _download_key_set(self) -> bytearray:
        async with (
            asyncio.timeout(FETCH_TIMEOUT_S),
            aiohttp.ClientSession(
                trust_env=True, middlewares=[_require_https], max_field_size=MAX_RESPONSE_HEADER_BYTES
            ) as session,
            session.get(self._config.jwks_url, ssl=self._context) as response,
        ):
            if response.status != 200:
                raise UnavailableError(f"the issuer answered with status={response.status}")
            content = bytearray()
            async for chunk in response.content.iter_any():
                content += chunk
                if len(content) > MAX_KEY_SET_BYTES:
                    raise UnavailableError(f"the key set exceeds the limit of {MAX_KEY_SET_BYTES} bytes")
            return content


async def _require_https(
    request: aiohttp.ClientRequest, send_request: aiohttp.ClientHandlerType
) -> aiohttp.ClientResponse:
    if request.url.scheme != "https":
        raise UnavailableError(f"the issuer redirects to scheme={request.url.scheme!r}")
    return await send_request(request)


def _parse_keys(content: bytearray) -> list[jwt.PyJWK]:
    """Return each signing key once per algorithm that it permits. Unusable keys are skipped (RFC 7517)."""
    keys = []
    for key in msgspec.json.decode(content, type=_KeySet).keys:
        for algorithm, key_types in KEY_TYPES.items():
            is_permitted = key.get("alg") in (None, algorithm) and key.get("use") in (None, "sig")
            if is_permitted and (key.get("kty"), key.get("crv")) in key_types:
                with contextlib.suppress(jwt.PyJWTError, ValueError, TypeError):
                    keys.append(jwt.PyJWK(key, algorithm))
    return keys


def _check_token_type(header: dict[str, Any], claims: dict[str, Any]) -> None:
    """RFC 9068 states a token's type in the header, Keycloak in `typ`, and Cognito in `token_use`.

    Tokens without a stated type are told apart by the claims that OpenID Connect defines for ID tokens.
    """
    values = (header.get("typ"), claims.get("typ"), claims.get("token_use"))
    types = {str(value).lower().removeprefix("application/") for value in values}
    if other_types := types & {"refresh", "offline", "logout", "logout+jwt"}:
        raise AuthenticationError(f"the OIDC token has type={min(other_types)!r}; send an access token")
    has_id_claims = any(name in claims for name in ("nonce", "at_hash", "c_hash"))
    if types & {"id", "id_token+jwt"} or (has_id_claims and not types & {"at+jwt", "bearer", "access"}):
        raise AuthenticationError("the OIDC token is an ID token; send an access token")


def _read_user_name(claims: dict[str, Any], name_claim: str) -> str:
    """Users whose claim is empty or a placeholder, such as `false` or `[]`, would share one identity."""
    value = claims[name_claim]
    name = str(value) if type(value) in (str, int) else ""
    if not name.strip() or name.encode(errors="replace").decode() != name:
        raise AuthenticationError(
            f"claim={name_claim!r} of the OIDC token must be a non-blank Unicode string or an integer"
        )
    return f"oidc:{name}"


def _map_roles(claims: dict[str, Any], config: OidcConfig, user: str) -> list[TokenRole]:
    values = _read_claim(claims, config.role_claim)
    if roles := [role for value, role in config.roles.items() if value in values]:
        return roles
    if any(_read_claim(claims, f"_claim_names.{config.role_claim}")) or f"has{config.role_claim}" in claims:
        raise MissingRoleError(
            f"the issuer omitted claim={config.role_claim!r} because the user has too many groups (group "
            "overage); configure it to emit application roles, or only this application's groups",
            user=user,
        )
    raise MissingRoleError(f"no value of claim={config.role_claim!r} maps to a role", user=user)


def _read_claim(claims: dict[str, Any], name: str) -> list[Any]:
    """`name` is a top-level claim or, failing that, a dotted path such as `realm_access.roles`."""
    value: Any = claims
    for key in [name] if name in claims else name.split("."):
        value = value.get(key) if isinstance(value, dict) else None
    # Only scopes are separated by spaces (RFC 8693). A group's name may contain them.
    if name in ("scope", "scp") and isinstance(value, str):
        return value.split()
    return value if isinstance(value, list) else [value]
