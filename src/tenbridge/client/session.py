"""Failover and retries, without I/O.

An operation is a generator that yields steps and receives their results. The drivers in `drivers.py`
perform the steps, so the synchronous and asynchronous clients share every decision.
"""

import logging
import random
import secrets
import threading
import time
from collections.abc import AsyncIterator, Callable, Generator, Iterator, Sequence
from contextlib import AbstractContextManager, nullcontext
from dataclasses import dataclass
from functools import partial
from http import HTTPStatus
from typing import Any, NamedTuple, TypeVar

import httpx
import msgspec

from tenbridge.client.abandoned_writes import AbandonedWrite, AbandonedWrites
from tenbridge.client.hedging import SearchHedger, ServerOrder
from tenbridge.client.pacing import BatchPacer
from tenbridge.client.process_local import ProcessLocal
from tenbridge.client.responses import decode_content, decode_response, is_body_too_large, is_refused_search
from tenbridge.errors import (
    ConfigurationError,
    InvalidRequestError,
    PermissionDeniedError,
    TenbridgeError,
    UnexpectedResponseError,
    UnreachableError,
)
from tenbridge.limits import MAX_BODY_BYTES
from tenbridge.protocol.api import (
    CancellationRequest,
    CancellationResponse,
    SearchResponse,
    is_cancellable_path,
)
from tenbridge.protocol.chunk_ids import UNMARKED_CHUNKS_HEADER

logger = logging.getLogger(__name__)

T = TypeVar("T")

# An idempotency key expires after an hour at the earliest. A later retry could get 409.
MAX_RETRY_TIMEOUT_S = 1_800

_CONNECT_TIMEOUT_S = 5.0
_INITIAL_BACKOFF_S = 0.1
_MAX_BACKOFF_S = 2.0
_RETRY_WARNING_DELAY_S = 5.0
_WRITE_BYTES = 64 * 1024
_CANCELLATION_PATH = "/v1/cancellations"
_UNSUPPORTED_ERRORS = (InvalidRequestError, PermissionDeniedError)
# A driver sets this extension of a request that it has sent again without a response to the first.
RESENT_EXTENSION = "is_resent"


class ConnectError(UnreachableError):
    """No connection was established, so this attempt had no effect."""


class _SlicedBody(httpx.SyncByteStream, httpx.AsyncByteStream):
    """The write timeout applies to each slice, so it limits silence and not the whole upload."""

    def __init__(self, content: bytes) -> None:
        self._content = content

    def __iter__(self) -> Iterator[bytes]:
        for start in range(0, len(self._content), _WRITE_BYTES):
            yield self._content[start : start + _WRITE_BYTES]

    async def __aiter__(self) -> AsyncIterator[bytes]:
        for content in self:
            yield content


class Sleep(NamedTuple):
    duration_s: float


class Hedge(NamedTuple):
    """Runs the first of `attempts`, and calls `request_hedge` every `delay_s` until that permits the second.

    The step ends when they have finished, or at the first decisive result. Its result maps the indexes of
    the finished attempts to their results.
    """

    attempts: "Sequence[Operation[AttemptResult]]"
    delay_s: float
    request_hedge: Callable[[], bool]

    @staticmethod
    def is_decisive(index: int, result: "AttemptResult") -> bool:
        """The second attempt's error must not fail a call that would succeed without it."""
        return not isinstance(result, TenbridgeError) or (index == 0 and not _allows_failover(result))


# The decoded response, or a TenbridgeError.
AttemptResult = Any
# The result of a request step is an httpx.Response, or the TenbridgeError of a transport failure.
Operation = Generator[httpx.Request | Sleep | Hedge, Any, T]


@dataclass
class Call:
    """All attempts of a write, at whichever server, carry its one `idempotency_key`.

    `unanswered_count` is the number of its attempts that a server may still apply.
    """

    method: str
    path: str
    body: bytes | None = None
    content_type: str = "application/json"
    timeout_s: float | None = None
    idempotency_key: str | None = None
    is_hedged: bool = False
    is_retried: bool = True
    unanswered_count: int = 0


CallWrapper = Callable[[Call], AbstractContextManager[object]]


def create_write(
    method: str, path: str, body: bytes | None = None, content_type: str = Call.content_type
) -> Call:
    return Call(method, path, body, content_type, idempotency_key=secrets.token_hex(16))


def generate_backoff_delays() -> Iterator[float]:
    backoff_s = _INITIAL_BACKOFF_S
    while True:
        yield random.uniform(0.5, 1) * backoff_s
        backoff_s = min(2 * backoff_s, _MAX_BACKOFF_S)


class Session:
    """The state that one client keeps between calls."""

    def __init__(
        self,
        urls: Sequence[str],
        token: str,
        timeout_s: float,
        read_retry_timeout_s: float,
        write_retry_timeout_s: float,
        wrap_call: CallWrapper = nullcontext,
        keep_unmarked_chunks: bool = False,
    ) -> None:
        if not urls:
            raise ConfigurationError("url=[] must list at least one server")
        if not (token and token.isascii() and token.isprintable() and " " not in token):
            raise ConfigurationError("token must be non-empty printable ASCII without whitespace")
        if write_retry_timeout_s > MAX_RETRY_TIMEOUT_S:
            raise ConfigurationError(
                f"write_retry_timeout_s={write_retry_timeout_s} exceeds the limit of {MAX_RETRY_TIMEOUT_S}"
            )
        self.timeout_s = timeout_s
        self.min_version: int | None = None
        self._version_lock = ProcessLocal(threading.Lock)
        self.document_pacer = BatchPacer()
        # Falls when a proxy refuses a batch for its size.
        self.max_body_bytes = MAX_BODY_BYTES
        self._urls = [_check_url(url) for url in urls]
        self._order = ServerOrder(len(self._urls))
        self._hedger = ProcessLocal(partial(SearchHedger, self._order))
        self._has_reached_server = False
        self._abandoned_writes = AbandonedWrites()
        self._token = token
        self._wrap_call = wrap_call
        self._keeps_unmarked_chunks = keep_unmarked_chunks
        self.read_retry_timeout_s = read_retry_timeout_s
        self._write_retry_timeout_s = write_retry_timeout_s

    @property
    def server_count(self) -> int:
        return len(self._urls)

    def prefer_next_server(self) -> None:
        self._order.prefer_next_server()

    def accept_versions(self, versions: Sequence[int]) -> bool:
        """Raise `min_version` to the newest of `versions`. Return False if one was below it already."""
        with self._version_lock.get_value():
            previous_version = self.min_version or 0
            self.min_version = max([previous_version, *versions]) or None
        return all(version >= previous_version for version in versions)

    def fetch_json(
        self, call: Call, response_type: type[T], matches_request: Callable[[T], bool] | None = None
    ) -> Operation[T]:
        """Only a body of `response_type` that passes `matches_request` is the server's acknowledgement."""
        decode = partial(decode_content, response_type=response_type, matches_request=matches_request)
        with self._wrap_call(call):
            if call.idempotency_key is not None and is_cancellable_path(call.path):
                return (yield from self._send_write(call, call.idempotency_key, decode))
            return (yield from self._retry_call(call, decode))

    def fetch_content(self, call: Call) -> Operation[bytes]:
        """Return any body with a status of 2xx. The caller must verify it."""
        with self._wrap_call(call):
            return (yield from self._retry_call(call, bytes))

    def cancel_write(self, cancellation: CancellationRequest, *, is_retried: bool = True) -> Operation[None]:
        call = create_write("POST", _CANCELLATION_PATH, msgspec.json.encode(cancellation))
        call.is_retried, key = is_retried, cancellation.idempotency_key
        yield from self.fetch_json(call, CancellationResponse, lambda response: response.cancelled_key == key)

    def cancel_interrupted_writes(self) -> Operation[None]:
        """Try once to cancel the writes whose callers were interrupted or cancelled."""
        for write in self._abandoned_writes.list_unattempted_writes():
            try:
                yield from self._cancel_abandoned_write(write, is_retried=False)
            except TenbridgeError as error:
                _warn_of_write(write, error)

    def _send_write(self, call: Call, key: str, decode: Callable[[bytes], T]) -> Operation[T]:
        """A call that fails with an unanswered attempt is cancelled: at once, or before a later write."""
        body = call.body or b""
        for write in self._abandoned_writes.list_conflicting_writes(call.path, body):
            try:
                yield from self._cancel_abandoned_write(write, is_retried=True)
            except _UNSUPPORTED_ERRORS as error:
                # Every gateway has release 0.2.0.
                self._abandoned_writes.remove_write(write)
                _warn_of_write(write, error)
        try:
            return (yield from self._retry_call(call, decode))
        except BaseException as error:
            if call.unanswered_count:
                write = self._abandoned_writes.add_write(key, call.path, body)
                if isinstance(error, TenbridgeError):
                    try:
                        yield from self._cancel_abandoned_write(write, is_retried=False)
                    except TenbridgeError:
                        error.fields["cancellation"] = msgspec.to_builtins(write.cancellation)
            raise

    def _cancel_abandoned_write(self, write: AbandonedWrite, *, is_retried: bool) -> Operation[None]:
        write.is_attempted = True
        yield from self.cancel_write(write.cancellation, is_retried=is_retried)
        self._abandoned_writes.remove_write(write)

    def _retry_call(self, call: Call, decode: Callable[[bytes], T]) -> Operation[T]:
        """Try every server, starting with the preferred one; then back off and repeat."""
        start_time = time.monotonic()
        backoff_delays_s = generate_backoff_delays()
        has_warned = False
        # By server: its last error, and what remains of that error's `Retry-After`.
        errors: dict[int, TenbridgeError] = {}
        waits_s: dict[int, float] = {}
        while True:
            indexes = [each for each in self._order.list_indexes(call.is_hedged) if not waits_s.get(each)]
            attempts = [self._send_request(self._urls[index] + call.path, call, decode) for index in indexes]
            results: dict[int, T | TenbridgeError] = {}
            if call.is_hedged and attempts[1:]:
                results = yield from self._hedge_attempts(attempts[:2], indexes[0])
            for offset, result in results.items():
                if not isinstance(result, TenbridgeError):
                    self._order.record_answer(indexes[offset], indexes[0])
                    return result
            for offset, attempt in enumerate(attempts):
                result = results[offset] if offset in results else (yield from attempt)
                if isinstance(result, TenbridgeError) and (
                    _allows_failover(result) or _lacks_support(call, result)
                ):
                    errors[indexes[offset]] = result
                    waits_s[indexes[offset]] = result.fields.get("retry_after_s", 0)
                    continue
                self._order.record_answer(indexes[offset], indexes[0])
                if isinstance(result, TenbridgeError):
                    raise result
                return result
            error = _select_error(list(errors.values()))
            delay_s = min(waits_s.values()) + next(backoff_delays_s)
            waits_s = {index: max(wait_s - delay_s, 0) for index, wait_s in waits_s.items()}
            # Until a server has been reached, a wrong URL is more likely than an outage worth waiting for.
            uses_write_timeout = call.idempotency_key is not None and self._has_reached_server
            retry_timeout_s = self._write_retry_timeout_s if uses_write_timeout else self.read_retry_timeout_s
            next_attempt_s = time.monotonic() + delay_s - start_time
            if not (error.retryable and call.is_retried) or next_attempt_s > retry_timeout_s:
                raise error
            if next_attempt_s > _RETRY_WARNING_DELAY_S and not has_warned:
                has_warned = True
                logger.warning("retrying within retry_timeout_s=%g after %r", retry_timeout_s, error.detail)
            yield Sleep(delay_s)

    def _hedge_attempts(
        self, attempts: list[Operation[AttemptResult]], first_index: int
    ) -> Operation[dict[int, AttemptResult]]:
        hedger, start_time = self._hedger.get_value(), time.monotonic()
        request_hedge = partial(hedger.request_hedge, first_index)
        results: dict[int, AttemptResult] = yield Hedge(attempts, hedger.compute_delay(), request_hedge)
        latency_s = time.monotonic() - start_time
        if not all(isinstance(result, TenbridgeError) for result in results.values()):
            hedger.record_search(latency_s)
        if isinstance(response := results.get(0), SearchResponse):
            hedger.record_overhead(first_index, latency_s - response.took_ms / 1000)
        return results

    def _send_request(
        self, url: str, call: Call, decode: Callable[[bytes], T]
    ) -> Operation[T | TenbridgeError]:
        """No server redirects, so a redirect comes from a proxy, and its target must not get the token."""
        timeout_s = call.timeout_s or self.timeout_s
        timeout = httpx.Timeout(timeout_s, connect=min(timeout_s, _CONNECT_TIMEOUT_S))
        headers = {"Authorization": f"Bearer {self._token}", "Content-Type": call.content_type}
        if call.idempotency_key is not None:
            headers["Idempotency-Key"] = call.idempotency_key
            if self._keeps_unmarked_chunks:
                headers[UNMARKED_CHUNKS_HEADER] = "keep"
        try:
            request = httpx.Request(call.method, url, content=call.body, headers=headers)
        except httpx.InvalidURL as error:
            return InvalidRequestError(f"the path has {len(call.path)} characters: {error}")
        request.extensions = {"timeout": timeout.as_dict()}
        request.stream = _SlicedBody(request.content)
        call.unanswered_count += 1
        response: httpx.Response | TenbridgeError = yield request
        if _has_ended_attempt(response) and RESENT_EXTENSION not in request.extensions:
            call.unanswered_count -= 1
        if not isinstance(response, ConnectError):
            self._has_reached_server = True
        if isinstance(response, TenbridgeError):
            return response
        return decode_response(response, decode)


def _lacks_support(call: Call, error: TenbridgeError) -> bool:
    """A gateway of release 0.2.0 cancels only bulk writes, but the site's next one may cancel others."""
    return call.path == _CANCELLATION_PATH and isinstance(error, _UNSUPPORTED_ERRORS)


def _select_error(errors: list[TenbridgeError]) -> TenbridgeError:
    """A server's own refusal explains more than another server's refused connection.

    If every reachable server refuses the body's size, a split is sooner than the return of another server.
    """
    answers = [each for each in errors if not isinstance(each, ConnectError)]
    if answers and all(map(is_body_too_large, answers)):
        return answers[0]
    return min(errors, key=lambda each: (not each.retryable, isinstance(each, UnreachableError)))


def _warn_of_write(write: AbandonedWrite, error: TenbridgeError) -> None:
    logger.warning("%r failed, so its write may still be applied: %r", write.cancellation, error.detail)


def _has_ended_attempt(response: httpx.Response | TenbridgeError) -> bool:
    """After a 5xx or a proxy's 408, a gateway or a shard may still hold the request."""
    if isinstance(response, TenbridgeError):
        return isinstance(response, ConnectError | ConfigurationError)
    return not response.is_server_error and response.status_code != HTTPStatus.REQUEST_TIMEOUT


def _allows_failover(error: TenbridgeError) -> bool:
    """An expired certificate or a misconfigured proxy may concern only one server.

    The sites that do not refuse a search would charge each repetition to their quotas.
    """
    if error.fields.get("answered_sites") and is_refused_search(error.fields):
        return False
    return error.retryable or isinstance(error, ConfigurationError | UnexpectedResponseError)


def _check_url(url: str) -> str:
    try:
        parsed_url = httpx.URL(url)
    except httpx.InvalidURL as error:
        raise ConfigurationError(f"url={url!r}: {error}") from error
    if parsed_url.scheme != "https" or not parsed_url.host:
        raise ConfigurationError(f"url={url!r} must have the form https://HOST:PORT")
    return url.rstrip("/")
