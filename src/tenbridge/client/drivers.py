"""Base classes that perform the steps of operations, synchronously or asynchronously."""

import asyncio
import os
import ssl
import threading
import time
from collections.abc import AsyncIterator, Callable, Coroutine, Sequence
from concurrent import futures
from contextlib import asynccontextmanager, closing, nullcontext, suppress
from functools import partial, wraps
from typing import Any, Concatenate, NamedTuple, ParamSpec, Self, TypeVar, cast

import httpx

from tenbridge.client.connections import MAX_IDLE_CONNECTIONS, AsyncConnectionPool
from tenbridge.client.process_local import ProcessLocal
from tenbridge.client.session import (
    RESENT_EXTENSION,
    AttemptResult,
    CallWrapper,
    ConnectError,
    Hedge,
    Operation,
    Session,
    Sleep,
)
from tenbridge.errors import ConfigurationError, DeadlineExceededError, TenbridgeError, UnreachableError

P = ParamSpec("P")
T = TypeVar("T")

MAX_CONCURRENT_CALLS = 100
# A smaller body takes one write, which no early response can interrupt.
_TLS_RECORD_BYTES = 16 * 1024
_CLOSED_DETAIL = "the client is closed; create a new one"


class _LoopResources(NamedTuple):
    http: httpx.AsyncClient
    call_semaphore: asyncio.Semaphore
    # For each running call: its task, that task's earlier cancellation requests, and the event of its end.
    running_calls: set[tuple[asyncio.Task[Any], int, asyncio.Event]]


class BaseClient:
    def __init__(
        self,
        url: str | Sequence[str],
        token: str,
        ca_file: str | os.PathLike[str] | None = None,
        *,
        timeout_s: float = 60,
        read_retry_timeout_s: float = 5,
        write_retry_timeout_s: float = 120,
        wrap_call: CallWrapper = nullcontext,
        keep_unmarked_chunks: bool = False,
    ) -> None:
        """`url` is one server or a list of equivalent ones. `ca_file` replaces the system's trust roots.

        `timeout_s` limits the silence within one attempt. A call tries every server once, and then
        repeats that until its retry timeout has passed. `wrap_call` returns a context around all attempts.
        With `keep_unmarked_chunks`, a write of `ID` succeeds although an `ID#N` of release 0.1.0 remains.
        """
        urls = [url] if isinstance(url, str) else url
        self._session = Session(
            urls,
            token,
            timeout_s,
            read_retry_timeout_s,
            write_retry_timeout_s,
            wrap_call,
            keep_unmarked_chunks,
        )
        try:
            self._ssl_context = ssl.create_default_context(cafile=ca_file)
        except OSError as error:
            raise ConfigurationError(f"ca_file={ca_file}: {error}") from error
        self._create_pools()

    def _create_pools(self) -> None:
        raise NotImplementedError


class SyncDriver(BaseClient):
    """Threads may share one client, and a forked process may use it."""

    def _create_pools(self) -> None:
        # The callers' threads bound the connections. A request that leaves httpcore's queue can leak one.
        limits = httpx.Limits(max_connections=None, max_keepalive_connections=MAX_IDLE_CONNECTIONS)
        self._http = ProcessLocal(
            partial(httpx.Client, verify=self._ssl_context, trust_env=False, limits=limits)
        )

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        try:
            self._run_operation(self._session.cancel_interrupted_writes())
        finally:
            self._http.get_value().close()

    def _run_operation(self, operation: Operation[T]) -> T:
        result: object = None
        while True:
            try:
                step = operation.send(result)
            except StopIteration as completion:
                value: T = completion.value
                return value
            if isinstance(step, Sleep):
                time.sleep(step.duration_s)
            elif isinstance(step, Hedge):
                result = self._run_hedge(step)
            elif self._http.get_value().is_closed:
                raise ConfigurationError(_CLOSED_DETAIL)
            else:
                try:
                    result = self._http.get_value().send(step)
                except httpx.RequestError as error:
                    result = _translate_error(step, error)

    def _run_hedge(self, step: Hedge) -> dict[int, AttemptResult]:
        """A blocking read cannot be cancelled, so the slower attempt runs until its response or timeout."""
        indexes = {self._start_attempt(step.attempts[0]): 0}
        while len(indexes) == 1 and futures.wait(indexes, step.delay_s).not_done:
            if step.request_hedge():
                indexes[self._start_attempt(step.attempts[1])] = 1
        results = {}
        for future in futures.as_completed(indexes):
            results[indexes[future]] = future.result()
            if step.is_decisive(indexes[future], future.result()):
                break
        return results

    def _start_attempt(self, attempt: Operation[AttemptResult]) -> futures.Future[AttemptResult]:
        future: futures.Future[AttemptResult] = futures.Future()

        def run_attempt() -> None:
            try:
                future.set_result(self._run_operation(attempt))
            except Exception as error:
                future.set_exception(error)

        # Unlike an executor's thread, a daemon thread does not delay the exit of the process.
        threading.Thread(target=run_attempt, name="tenbridge search", daemon=True).start()
        return future


class AsyncDriver(BaseClient):
    """Tasks may share one client, and a forked process may use it. A cancelled write may be partly saved."""

    def _create_pools(self) -> None:
        self._loop_resources = ProcessLocal[dict[asyncio.AbstractEventLoop, _LoopResources]](dict)

    def _get_resources(self) -> _LoopResources:
        """Connections and semaphores work only in the event loop that first used them."""
        resources, loop = self._loop_resources.get_value(), asyncio.get_running_loop()
        if loop not in resources:
            for closed_loop in [each for each in list(resources) if each.is_closed()]:
                resources.pop(closed_loop, None)
            http = httpx.AsyncClient(transport=AsyncConnectionPool(self._ssl_context), trust_env=False)
            resources[loop] = _LoopResources(http, asyncio.Semaphore(MAX_CONCURRENT_CALLS), set())
        return resources[loop]

    @asynccontextmanager
    async def _track_call(self) -> AsyncIterator[None]:
        """Wait for the calls of cancelled tasks, which record their abandoned writes only as they end."""
        running_calls, task = (
            self._get_resources().running_calls,
            cast(asyncio.Task[Any], asyncio.current_task()),
        )
        for end_event in [event for other, count, event in running_calls if other.cancelling() > count]:
            await end_event.wait()
        running_calls.add(call := (task, task.cancelling(), asyncio.Event()))
        try:
            yield
        finally:
            running_calls.remove(call)
            call[2].set()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        try:
            async with self._track_call():
                await self._run_operation(self._session.cancel_interrupted_writes())
        finally:
            await self._get_resources().http.aclose()

    aclose = close

    async def _run_operation(self, operation: Operation[T]) -> T:
        result: object = None
        while True:
            try:
                step = operation.send(result)
            except StopIteration as completion:
                value: T = completion.value
                return value
            if isinstance(step, Sleep):
                await asyncio.sleep(step.duration_s)
            elif isinstance(step, Hedge):
                result = await self._run_hedge(step)
            elif self._get_resources().http.is_closed:
                raise ConfigurationError(_CLOSED_DETAIL)
            else:
                result = await self._send_request(step)

    async def _send_request(self, request: httpx.Request) -> httpx.Response | TenbridgeError:
        """A proxy may answer 413 and close during the upload. asyncio then drops the unread response.

        So such an upload is repeated on a blocking socket, which keeps it. Both have one idempotency key.
        """
        try:
            return await self._get_resources().http.send(request)
        except (httpx.ReadError, httpx.WriteError, httpx.RemoteProtocolError) as error:
            if len(request.content) > _TLS_RECORD_BYTES:
                request.extensions[RESENT_EXTENSION] = True
                with suppress(httpx.RequestError):
                    return await asyncio.to_thread(self._send_blocking_request, request)
            return _translate_error(request, error)
        except httpx.RequestError as error:
            return _translate_error(request, error)

    def _send_blocking_request(self, request: httpx.Request) -> httpx.Response:
        with httpx.Client(verify=self._ssl_context, trust_env=False) as http:
            return http.send(request)

    async def _run_hedge(self, step: Hedge) -> dict[int, AttemptResult]:
        indexes = {asyncio.create_task(self._run_operation(step.attempts[0])): 0}
        results: dict[int, AttemptResult] = {}
        try:
            while len(indexes) == 1 and (await asyncio.wait(indexes, timeout=step.delay_s))[1]:
                if step.request_hedge():
                    indexes[asyncio.create_task(self._run_operation(step.attempts[1]))] = 1
            while indexes and not any(step.is_decisive(*item) for item in results.items()):
                done, _ = await asyncio.wait(indexes, return_when=asyncio.FIRST_COMPLETED)
                results |= {indexes.pop(task): task.result() for task in done}
            return results
        finally:
            for task in indexes:
                task.cancel()
            await asyncio.gather(*indexes, return_exceptions=True)


def create_sync_method(
    operation: Callable[Concatenate[Session, P], Operation[T]],
) -> Callable[Concatenate[SyncDriver, P], T]:
    @wraps(operation)
    def run_method(client: SyncDriver, /, *args: P.args, **kwargs: P.kwargs) -> T:
        # Closing tells an operation that it was interrupted.
        with closing(operation(client._session, *args, **kwargs)) as steps:
            return client._run_operation(steps)

    return run_method


def create_async_method(
    operation: Callable[Concatenate[Session, P], Operation[T]],
) -> Callable[Concatenate[AsyncDriver, P], Coroutine[Any, Any, T]]:
    @wraps(operation)
    async def run_method(client: AsyncDriver, /, *args: P.args, **kwargs: P.kwargs) -> T:
        # An operation's timeouts start with its first step, so they exclude this wait.
        async with client._get_resources().call_semaphore, client._track_call():
            with closing(operation(client._session, *args, **kwargs)) as steps:
                return await client._run_operation(steps)

    return run_method


def _translate_error(request: httpx.Request, error: httpx.RequestError) -> TenbridgeError:
    detail = f"server={request.url.netloc.decode()}: {str(error) or type(error).__name__}"
    translated: TenbridgeError
    if "CERTIFICATE_VERIFY_FAILED" in detail:
        translated = ConfigurationError(f"{detail}; check ca_file and the host name")
    elif isinstance(error, httpx.ConnectError | httpx.ConnectTimeout):
        translated = ConnectError(detail)
    elif isinstance(error, httpx.TimeoutException):
        translated = DeadlineExceededError(detail)
    else:
        translated = UnreachableError(detail)
    translated.__cause__ = error
    return translated
