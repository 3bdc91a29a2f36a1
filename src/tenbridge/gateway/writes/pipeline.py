"""Cuts a write request into log entries and sends them to the shards, in order and with backpressure."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable
from dataclasses import dataclass, field
from types import TracebackType
from typing import Generic, Self, TypeVar

from tenbridge.errors import TenbridgeError
from tenbridge.limits import MAX_ENTRY_BYTES, MAX_ENTRY_ITEMS
from tenbridge.protocol.documents import compute_shard

ItemT = TypeVar("ItemT")
ResultT = TypeVar("ResultT")


def is_final_error(error: BaseException) -> bool:
    """Return whether a client takes `error` for the request's outcome, and so does not repeat it."""
    return isinstance(error, TenbridgeError) and not error.retryable


async def gather_calls(calls: Iterable[Awaitable[ResultT]]) -> list[ResultT]:
    """Wait for all `calls`. A final error is raised only if the outcome of every other call is known."""
    results = await asyncio.gather(*calls, return_exceptions=True)
    if errors := [each for each in results if isinstance(each, BaseException)]:
        raise min(errors, key=is_final_error)
    return [each for each in results if not isinstance(each, BaseException)]


@dataclass(slots=True)
class Chunk(Generic[ItemT]):
    """The items of one log entry, with the id and the position in the request of each."""

    shard: int
    number: int
    items: list[ItemT] = field(default_factory=list)
    ids: list[str] = field(default_factory=list)
    positions: list[int] = field(default_factory=list)
    size: int = 0
    weight: int = 0


class WritePipeline(Generic[ItemT]):
    """An async context manager. Leaving it waits for every chunk; a failure or cancellation drops the unsent.

    A chunk is sent only after the earlier chunks that share an id with it are acknowledged. One failed chunk
    fails the request, because it may still be applied later and so must not be overtaken. A final error
    waits for the chunks in flight.
    """

    def __init__(
        self,
        shard_count: int,
        send_chunk: Callable[[Chunk[ItemT]], Awaitable[None]],
        max_in_flight: int,
        max_items: int = MAX_ENTRY_ITEMS,
        get_weight: Callable[[ItemT], int] = lambda item: 1,
    ) -> None:
        """`max_in_flight` counts the chunks of one shard. `max_items` limits the sum of `get_weight`."""
        self._send_chunk = send_chunk
        self._max_in_flight = max_in_flight
        self._max_items = max_items
        self._get_weight = get_weight
        self._open_chunks = [Chunk[ItemT](shard, 0) for shard in range(shard_count)]
        self._in_flight: list[dict[asyncio.Future[None], set[str]]] = [{} for _ in range(shard_count)]
        self._full_chunks: list[Chunk[ItemT]] = []

    @property
    def chunk_count(self) -> int:
        return sum(chunk.number + bool(chunk.items) for chunk in self._open_chunks)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(
        self, error_type: type[BaseException] | None, error: BaseException | None, trace: TracebackType | None
    ) -> None:
        try:
            if error is None:
                self._full_chunks += [chunk for chunk in self._open_chunks if chunk.items]
                await self.send_full_chunks()
                await asyncio.gather(*self._list_tasks())
        except BaseException as send_error:
            await self._end_tasks(send_error)
            raise
        if error is not None:
            await self._end_tasks(error)

    def _list_tasks(self) -> list[asyncio.Future[None]]:
        return [task for tasks in self._in_flight for task in tasks]

    async def _end_tasks(self, error: BaseException) -> None:
        if is_final_error(error):
            await gather_calls(self._list_tasks())
        else:
            for task in self._list_tasks():
                task.cancel()
            await asyncio.gather(*self._list_tasks(), return_exceptions=True)

    def add_item(
        self, position: int, document_id: str, item: ItemT, size: int, shard: int | None = None
    ) -> None:
        """The chunks depend on the items alone, never on timing. `shard` defaults to that of the id."""
        if shard is None:
            shard = compute_shard(document_id, len(self._open_chunks))
        chunk, weight = self._open_chunks[shard], self._get_weight(item)
        if chunk.items and (chunk.weight + weight > self._max_items or chunk.size + size > MAX_ENTRY_BYTES):
            self._full_chunks.append(chunk)
            chunk = self._open_chunks[shard] = Chunk(shard, chunk.number + 1)
        chunk.items.append(item)
        chunk.ids.append(document_id)
        chunk.positions.append(position)
        chunk.size += size
        chunk.weight += weight

    async def send_full_chunks(self) -> None:
        """Wait until the shards have room for the full chunks, and let the event loop run other work."""
        chunks, self._full_chunks = self._full_chunks, []
        for chunk in chunks:
            in_flight = self._in_flight[chunk.shard]
            ids = set(chunk.ids)
            while len(in_flight) >= self._max_in_flight or not all(map(ids.isdisjoint, in_flight.values())):
                finished, _ = await asyncio.wait(in_flight, return_when=asyncio.FIRST_COMPLETED)
                for task in finished:
                    task.result()
                    del in_flight[task]
            in_flight[asyncio.ensure_future(self._send_chunk(chunk))] = ids
        await asyncio.sleep(0)
