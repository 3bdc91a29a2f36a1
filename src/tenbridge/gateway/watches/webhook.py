"""Posts the site's watch events to the administrator's webhook, in order and at least once."""

import asyncio
import hmac
import logging
import math
import ssl
import string
import time
from urllib.parse import quote, urlsplit

import aiohttp
import msgspec
from prometheus_client import CollectorRegistry, Counter
from yarl import URL

from tenbridge.clock import read_clock
from tenbridge.config import WebhookConfig
from tenbridge.errors import TenbridgeError, UnavailableError
from tenbridge.limits import MAX_RESPONSE_HEADER_BYTES
from tenbridge.protocol.watch_api import WebhookBody
from tenbridge.protocol.watches import ACKNOWLEDGE_EVENTS, LIST_WATCH_EVENTS, EventPageQuery
from tenbridge.service import TaskSet
from tenbridge.transport.network import SiteClient

logger = logging.getLogger(__name__)

SIGNATURE_HEADER = "Tenbridge-Signature"
EVENTS_PER_REQUEST = 200
TIMEOUT_S = 10.0
MIN_BACKOFF_S, MAX_BACKOFF_S = 0.5, 60.0


def sign_body(secret: str, body: bytes, timestamp: int) -> str:
    """The timestamp is signed too, so that the receiver can refuse a replay."""
    return f"t={timestamp},v1={hmac.new(secret.encode(), b'%d.%b' % (timestamp, body), 'sha256').hexdigest()}"


def _encode_url(url: str) -> URL:
    """Keep the escapes of the path and the query as they are, because a signature may cover them."""
    parts, parsed = urlsplit(url), URL(url)
    path, query = (quote(each, safe=string.punctuation) for each in (parts.path, parts.query))
    return URL.build(
        scheme=parsed.scheme, authority=parsed.raw_authority, path=path, query_string=query, encoded=True
    )


async def post_body(config: WebhookConfig, body: bytes) -> None:
    """Raise UnavailableError unless the status is 2xx. The message omits the URL, which may hold a secret."""
    headers = {
        "Content-Type": "application/json",
        SIGNATURE_HEADER: sign_body(config.secret, body, int(time.time())),
    }
    try:
        context = await asyncio.to_thread(ssl.create_default_context, cafile=config.ca_file)
        async with (
            aiohttp.ClientSession(
                timeout=aiohttp.ClientTimeout(TIMEOUT_S), max_field_size=MAX_RESPONSE_HEADER_BYTES
            ) as session,
            session.post(
                _encode_url(config.url), data=body, headers=headers, allow_redirects=False, ssl=context
            ) as response,
        ):
            if not 200 <= response.status < 300:
                raise UnavailableError(f"the webhook answered with status={response.status}")
    except (aiohttp.ClientError, OSError, ValueError) as error:
        raise UnavailableError(f"the webhook request failed with {type(error).__name__}") from error


class WebhookSender:
    def __init__(
        self, config: WebhookConfig | None, site: SiteClient, registry: CollectorRegistry, tasks: TaskSet
    ) -> None:
        self._config = config
        self._site = site
        self._tasks = tasks
        self._task: asyncio.Task[None] | None = None
        self._backoff_s = MIN_BACKOFF_S
        self._retry_time = -math.inf
        self._failures = Counter(
            "tenbridge_webhook_failures", "Failed deliveries of watch events", registry=registry
        )

    @property
    def is_configured(self) -> bool:
        return self._config is not None

    def deliver_events(self) -> None:
        """Start to send the undelivered events, unless that is in progress or a retry is not yet due."""
        if (
            self.is_configured
            and (self._task is None or self._task.done())
            and read_clock() >= self._retry_time
        ):
            self._task = self._tasks.spawn(self._send_events(), "call the webhook")

    async def _send_events(self) -> None:
        query = EventPageQuery(None, 0, EVENTS_PER_REQUEST)
        try:
            while (config := self._config) and (
                events := await self._site.call_leader(0, LIST_WATCH_EVENTS, query, TIMEOUT_S)
            ):
                await post_body(config, msgspec.json.encode(WebhookBody([event for _, event in events])))
                await self._site.call_leader(0, ACKNOWLEDGE_EVENTS, events[-1][0], TIMEOUT_S)
                self._backoff_s = MIN_BACKOFF_S
        except TenbridgeError as error:
            logger.warning("watch events are undelivered, retrying in %.1f s: %s", self._backoff_s, error)
            self._failures.inc()
            self._retry_time = read_clock() + self._backoff_s
            self._backoff_s = min(2 * self._backoff_s, MAX_BACKOFF_S)
