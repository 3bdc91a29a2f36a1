"""The three kinds of bearer token at a gateway: bootstrap, named and OIDC."""

import asyncio
import math
from collections.abc import Collection

from tenbridge.clock import read_clock
from tenbridge.config import GatewayConfig, Principal
from tenbridge.errors import AuthenticationError, TenbridgeError, UnavailableError
from tenbridge.gateway.site_clock import SiteClock
from tenbridge.protocol.policy import READ_TOKENS, StoredToken
from tenbridge.security.tokens import NAMED_PREFIX, Authenticator, TokenVerifier, hash_token
from tenbridge.service import TaskSet
from tenbridge.transport.network import SiteClient

# A copy of the tokens is refreshed in the background after the first age, and never used after the second.
TOKEN_REFRESH_S = 1.0
MAX_REVOCATION_DELAY_S = 3.0
READ_TIMEOUT_S = 2.0
# How long a read waits for the other replicas' clocks after one replica has answered.
CLOCK_WAIT_S = 0.02


class NamedTokens:
    """The gateway's copy of the tokens in shard 0. It causes no traffic while no named token is in use."""

    def __init__(self, site: SiteClient, tasks: TaskSet) -> None:
        self._site = site
        self._tasks = tasks
        self.clock = SiteClock(site)
        self._tokens: dict[str, StoredToken] = {}
        self._revision = 0
        # The copy holds every change that was acknowledged before this time.
        self._read_time = -math.inf
        self._expiry_time = -math.inf
        self._read_task: asyncio.Task[bool] | None = None

    async def authenticate(self, secret: str, allowed_roles: Collection[str]) -> Principal:
        sha256 = hash_token(secret)
        if sha256 not in self._tokens or not self._check_copy():
            await self.read_tokens()
        return self._get_principal(sha256)

    def is_still_valid(self, secret: str) -> bool:
        try:
            self._get_principal(hash_token(secret))
        except AuthenticationError:
            return False
        return self._check_copy()

    def _check_copy(self) -> bool:
        """Return whether the copy may be used, and refresh it in the background if that is due."""
        now = read_clock()
        if self._read_time < max(self._expiry_time, now - MAX_REVOCATION_DELAY_S):
            return False
        if now - self._read_time > TOKEN_REFRESH_S:
            self._start_read()
        return True

    def _get_principal(self, sha256: str) -> Principal:
        token = self._tokens.get(sha256)
        if token is None:
            raise AuthenticationError("the bearer token is not valid at this site")
        if token.is_revoked or token.expires_at <= self.clock.read_latest_time():
            raise AuthenticationError(
                f"token={token.name!r} is {'revoked' if token.is_revoked else 'expired'}"
            )
        if token.is_suspended:
            raise AuthenticationError(f"token={token.name!r} is suspended until the site is reopened")
        return Principal(name=token.name, role=token.role)

    def expire_copy(self) -> None:
        """Make the next authentication read the tokens again."""
        self._expiry_time = read_clock()

    async def read_tokens(self) -> list[StoredToken]:
        """Return the tokens, with every change acknowledged before this call. Callers share their reads."""
        now = read_clock()
        while self._read_time < now:
            if not await asyncio.shield(self._start_read()):
                raise UnavailableError("named tokens cannot be checked: no replica of shard 0 answered")
        return list(self._tokens.values())

    def _start_read(self) -> "asyncio.Task[bool]":
        if self._read_task is None or self._read_task.done():
            self._read_task = self._tasks.spawn(self._refresh_copy(), "read named tokens")
        return self._read_task

    async def _refresh_copy(self) -> bool:
        send_time = read_clock()
        measurement = self._tasks.spawn(self.clock.measure_offsets(), "read the nodes' clocks")
        try:
            reply = await self._site.call_any(READ_TOKENS, self._revision, READ_TIMEOUT_S, 0)
        except TenbridgeError:
            return False
        await asyncio.wait([measurement], timeout=CLOCK_WAIT_S)
        if reply.tokens is not None:
            self._tokens = {token.sha256: token for token in reply.tokens}
        self._revision, self._read_time = reply.token_revision, send_time
        return True


class GatewayAuthenticator:
    def __init__(self, config: GatewayConfig, named_tokens: NamedTokens, tasks: TaskSet) -> None:
        self._bootstrap = TokenVerifier(config.tokens)
        self._named = named_tokens
        self._oidc: Authenticator | None = None
        if config.oidc is not None:
            # Imported here, so that a gateway without OIDC starts faster.
            from tenbridge.security.oidc import PREFETCH_INTERVAL_S, OidcVerifier

            self._oidc = verifier = OidcVerifier(config.oidc)
            tasks.run_periodically(verifier.prefetch_keys, PREFETCH_INTERVAL_S, "fetch OIDC keys")

    async def authenticate(self, secret: str, allowed_roles: Collection[str]) -> Principal:
        return await self._select_authenticator(secret).authenticate(secret, allowed_roles)

    def is_still_valid(self, secret: str) -> bool:
        return self._select_authenticator(secret).is_still_valid(secret)

    def _select_authenticator(self, secret: str) -> Authenticator:
        if secret.startswith(NAMED_PREFIX):
            return self._named
        return self._oidc if self._oidc is not None and secret.count(".") == 2 else self._bootstrap
